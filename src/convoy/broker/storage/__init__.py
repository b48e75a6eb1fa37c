"""The SQLite store under a broker's logs."""
