# 5230: A term that a variant wrote was dropped

**Found** by a tester of a scenario's layers.

**How it showed.** A variant removed a unit, and gave a sum again that still named it. The term went in silence.

**Cause.** The fix of [5215](5215-a-removed-term-of-a-sum.md) pruned each entry whose name the base had.

**Fix.** Keys that a layer writes are never pruned, so the file is refused as it is in full.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
