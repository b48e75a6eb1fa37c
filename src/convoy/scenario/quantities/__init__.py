"""Says which unit of measure a word, a table's column or a connection's end has."""
