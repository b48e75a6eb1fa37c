"""Finds the header, the rows and the cells of a CSV file or a workbook, for tables and sweeps alike."""
