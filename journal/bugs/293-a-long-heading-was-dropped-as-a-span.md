# 293: A time column's long heading was dropped as a span

**How it showed.** Under `Sample time [ms],1,2`, milliseconds ran as seconds. Found by a tester (a model) of the
readers, `compare` and the dashboard.

**Cause.** The fix of 211 took the cell for a key with its value, however many figures followed.

**Open.** No fix has been tried.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
