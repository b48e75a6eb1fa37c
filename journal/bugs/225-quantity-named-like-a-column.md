# 225: `Speed in mph` reached `speed` but not `v_target`

**How it showed.** Above `time,speed,v_target`, the last column ran as m/s. Found by a tester (a model) of the readers.

**Cause.** A unit was kept to the column that its subject named.

**Fix.** A subject that names a quantity is about every column of that quantity, except for the time.

**Cost.** Other columns of that quantity need a unit in their headings.

**Test.** `test_a_quantitys_unit_is_not_only_for_the_column_of_that_name` in `tests/scenario/read/tables/test_nothing_dropped.py`.
