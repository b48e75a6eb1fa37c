# 298: `import --offline` dropped a connector's unusual unit

**How it showed.** 80 on a connector in daN ran as 80 N. Found by a tester (a model) of the readers, `compare` and the
dashboard.

**Cause.** The fix of 221 wrote a plain number where the unit has no usual name.

**Open.** No fix has been tried.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
