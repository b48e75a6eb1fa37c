# 1660: The last guards for tables were too wide, and too narrow

**How it showed.** Found by a tester (a model) of the fixes of 294 and 804.

- Four rows at 0, 10, 20 and 30 s were refused as ending in sums if a used column was all zeros, as a flat road's grade is.
- `time,phase,v,x` ran `v` on the first times though `x` rose, because the first table's values were text.
- Two columns of a log of 100 columns and 20,000 rows took 7.9 to 10.7 s of CPU, and 1.7 s in 0.5.0. Every unused cell was parsed.

**Fix.** Only a column that changes in the last row can show a sum. Any column may be a first table's values. An unused column is parsed only while it rises, so that log takes 2.8 s.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py`, by this bug's number and by 294.
