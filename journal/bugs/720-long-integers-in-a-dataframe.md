# 720. A batch's DataFrame rounded long integers

**How it showed.** In an Int64 signal that some runs lack, -(2^53 + 1) came out as -2^53. Suspected by a tester (a model) who read the code, and shown on a fleet by another.

**Cause.** pyarrow gives pandas floats for integers beside nulls.

**Fix.** Such a column holds Python's integers if any reaches 2^53. The others stay floats, as programs may rely on that.

**Cost.** A pass over each column of integers that has nulls.

**Test.** `test_a_dataframe_keeps_a_long_integer_that_some_runs_lack` in `tests/client/batches/test_batch_table.py`.
