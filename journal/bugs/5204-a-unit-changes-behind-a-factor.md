# 5204: A variant changed a unit behind a `factor`

**Found** by a tester of scenarios and results.

**How it showed.** A cycle in m/s took the place of one in km/h, and the model got 2.78 m/s for 10. A sweep over the same file was refused.

**Cause.** The units that a sweep must keep were taken from the file after its variants and `--set`.

**Fix.** They are also taken from the layer that wrote each `factor`, `offset`, unconverted connection, plain limit, difference or expression.

**What is left.** If the base's file is missing, nothing shows which unit it had.

**Cost.** A variant that replaces a table reads the base's file too, once for a batch.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number, and the [property test](../layers.md#the-test).
