"""Reads tables from CSV, Excel and MATLAB files, and holds what those share with MDF files.

`sheet_table` does the work. `table_block` finds the cells, `time_columns` and `stated_units` find their
units, and `numerals` reads the numbers. `last_row` notes a last row that may be a sum. `samples` rounds the
times if the scenario says so, and packs the columns into a `Series`.
"""
