# 5358: An inherited range fed a row of totals

**Found** by a tester of a scenario's layers.

**How it showed.** The base's `range` ended below a shorter file, whose row of totals then passed for a sample.

**Cause.** Any last line in a range counted as the user's word on the last row.

**Fix.** An inherited one counts only for a file that reaches it.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
