# 294: A second table ran on the first one's times

**How it showed.** In `time [s],speed,,Elapsed time [s],grade`, the grade ran on the first column's times. Found by a
tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The guard of 214 looked only at the start of a heading, and `time = ...` switched it off.

**Fix.** The first column after an empty one is a rival if it has a unit of time, or `time`, `Zeit` or `elapsed` in its
heading. `time = ...` settles the doubt only up to the nearest empty columns.

**Cost.** One table with an empty column before a rising duration is refused. With no empty column between two tables,
only a heading that starts like a time's is noticed.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
