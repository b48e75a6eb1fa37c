# 298: `import --offline` dropped a connector's unusual unit

**How it showed.** 80 on a connector in daN ran as 80 N. Found by a tester (a model) of the readers, `compare` and the
dashboard.

**Cause.** The fix of 221 wrote a plain number where the unit has no usual name.

**Fix.** That of 295: the value keeps the connector's own name for the unit, so the submission takes it in that unit or
refuses it.

**Cost.** Offline, a connector's unit such as `cells` is refused at submission if the model declares none.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
