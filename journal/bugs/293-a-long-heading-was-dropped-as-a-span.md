# 293: A time column's long heading was dropped as a span

**How it showed.** Under `Sample time [ms],1,2`, milliseconds ran as seconds. Found by a tester (a model) of the
readers, `compare` and the dashboard.

**Cause.** The fix of 211 took the cell for a key with its value, however many figures followed.

**Fix.** A span's key counts as a possible heading of its column if two figures follow it, or an empty cell and a
figure. The sheet is then refused until the time's unit is stated.

**Cost.** `Duration [min],,30` above a time column with no unit is refused too.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
