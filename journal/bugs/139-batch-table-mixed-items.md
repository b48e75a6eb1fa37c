# 139: a batch's table mixed enumerations, and arrays of different shapes

**How it showed.** Two models numbered `drive` and `reverse` the other way round. Both runs were in drive, and one read
as in reverse. A 2x3 and a 3x2 array shared a column too. Found by a tester (a model) of the clients.

**Cause.** Signals were compared by their Arrow type and unit alone, and settings by their unit.

**Fix.** The table uses the test of `compare`, and has the longest list of items. A plan keeps the item of each
enumeration that it sets, and a column of settings shows items where numbers and items do not pair one to one.

**Cost.** Such a batch needs a file for each run, or `--signal`. Runs of earlier releases have saved only their
settings' numbers.

**Test.** `test_signals_that_mean_different_things_make_no_one_column` in `tests/client/batches/test_batch_table.py`, and
`test_enumerations_that_are_numbered_differently_show_their_items` in `tests/scenario/resolve/test_settings.py`.
