# 490: A plain number in a grid ran in another unit than its neighbours

**How it showed.** The axis `[40, "5 °C"]` ran its first case at 40 K. Found by reading the fix of 385, and confirmed by a test.

**Cause.** That fix covered only a sheet's columns.

**Fix.** `mixed_units` serves a sheet's column, a grid's axis and an array alike. A plain number is refused if a value listed with it has
another unit of its variable's quantity. `[300, "310 K"]` and `[0, "36 km/h"]` leave no doubt, and run.

**Cost.** `stop = [600, "1 h"]` is refused too, as it is in a sheet, until it says `"600 s"`.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
