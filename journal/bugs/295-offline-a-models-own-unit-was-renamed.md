# 295: `import --offline` renamed a model's own unit

**How it showed.** A value on a connector in `1/min` became `"3000.0 rpm"`, which was refused for a model whose `1/min`
has no definition. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The fix of 221 writes the usual name of the connector's unit.

**Fix.** A unit that is not a usual one keeps the connector's own name.

**Cost.** If the model has another unit than such a connector, the submission is refused, and the import must be
repeated without `--offline`.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number.
