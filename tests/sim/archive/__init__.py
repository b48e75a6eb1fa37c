"""Batches move to archives that fail, while brokers do too."""
