# 294: A second table ran on the first one's times

**How it showed.** In `time [s],speed,,Elapsed time [s],grade`, the grade ran on the first column's times. Found by a
tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The guard of 214 looked only at the start of a heading, and `time = ...` switched it off.

**Open.** No fix has been tried.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
