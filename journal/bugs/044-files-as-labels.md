# A column of files or models became a label

**How it showed.** `cycle` over `city.csv` ran the vehicle's own cycle.
Found by the directed tests of 0.4.0.

**Cause.** Any column of words with no dot in its heading was a label, unless it was named like a parameter.

**Fix.** It is refused until declared if it is named like a unit, a table or a constant, or holds tables' files or a supplier's
models. A first column of numbers without a heading must look like row numbers.

**Cost.** A real label called `cycle` needs `labels = ["cycle"]`.

**Test.** `test_a_column_of_files_or_models_is_no_label_until_declared` in `tests/scenario/read/tables/test_nothing_dropped.py`.
