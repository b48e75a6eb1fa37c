"""The Python API, results and export."""
