# 5359: An inherited `range` still cuts a file off at a NaN (open)

**Found** by the tester of the fixes to scenarios. It is what the fix of 5203 left.

**How it shows.** The first line below the range has `NaN` in a column that nothing reads. The model gets the last value for the rest of the run.

**Cause.** `_require_uncut` in `table_file.py` wants all cells of that line to be numbers.

**Fix.** None yet. It should judge by the time and the used columns.

**Test.** `test_a_range_cuts_no_file_off_at_a_nan_that_nothing_reads`, which is expected to fail.
