# 5359: A range still cut a file off at a NaN

**Found** by a tester of a scenario's layers.

**How it showed.** The first line below an inherited `range` had `NaN` in a spare column, and the rest was dropped.

**Cause.** The fix of [5203](5203-a-range-cuts-another-file-off.md) wanted numbers in all its cells.

**Fix.** A line that has a time is a sample.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
