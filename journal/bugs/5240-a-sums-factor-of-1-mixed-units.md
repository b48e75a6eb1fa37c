# 5240: A sum's factor of 1 mixed units

**Found** by a tester of a scenario's layers.

**How it showed.** A difference with `factor = [1, -1]`, swept over models in kW and W, fed 1998 for 0.

**Cause.** The fix of [5361](5361-a-factor-of-1-settles-no-batch.md) took the sign of a term for "any unit".

**Fix.** The terms of a sum are always compared across a batch.

**Cost.** Sums in different units into one generic input need a batch each. A lone `offset = 0` still counts as `factor = 1`.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
