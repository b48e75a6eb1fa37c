# 5241: A shared constant changed its unit

**Found** by a tester of a scenario's layers.

**How it showed.** A parameter with no unit got 293.15 for 20, as a variant or a sheet gave its constant in K for a neighbour's new model.

**Cause.** The fix of [5362](5362-a-shared-constant-is-refused-both-ways.md) looked only at one scenario's parameters.

**Fix.** A parameter that follows a constant counts as reading it in the unit of the layer that wrote it. If it declares no unit, another is refused.

**Cost.** A variant that changes a constant's unit, and gives a factor or limit on it again, must give its followers again too.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
