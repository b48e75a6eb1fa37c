# 143: a column of files with Windows paths became a label

**How it showed.** With `cycles\city.csv` under `Route`, every case ran the vehicle's cycle. Found by a tester (a model)
of the clients.

**Cause.** The test for a column of files did not read backslashes as a setting does.

**Fix.** Both use `sweep._file`.

**Cost.** None.

**Test.** `test_a_column_of_files_with_backslashes_is_no_label` in `tests/scenario/read/tables/test_nothing_dropped.py`.
