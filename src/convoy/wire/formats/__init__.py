"""How rows, records, tables and batches are packed."""
