"""Reads scenario files, with the tables and sweeps that they name, into `Scenario`s. It needs no model.

Start at `file`. `vehicle_file` reads the TOML over its bases, `sweep` finds the cases in a sheet, a grid or a
sample, and `vehicle` makes a scenario of each. `table_file` picks a table's reader by its kind of file. Only
the columns that something uses are read. `inherited` and `reach` refuse a layer that outdates an earlier
one's key, or could change nothing.

A file is read as people save it, but no value is ever corrected. Where two readings would give other values,
it is refused with the line to add. Some doubts depend on the run or its models, such as whether a column is
held. Those travel with the table, and `semantics.table_sampling` refuses a run that they concern.
"""
