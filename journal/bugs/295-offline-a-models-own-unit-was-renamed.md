# 295: `import --offline` renamed a model's own unit

**How it showed.** A value on a connector in `1/min` became `"3000.0 rpm"`, which was refused for a model whose `1/min`
has no definition. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The fix of 221 writes the usual name of the connector's unit.

**Open.** No fix has been tried.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
