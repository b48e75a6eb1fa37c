# 5362: A shared constant was refused both ways

**Found** by a tester of a scenario's layers.

**How it showed.** A constant fed one parameter in kg, and one with no unit. It was refused with and without its unit.

**Cause.** [5212](5212-a-constants-unit-was-guessed.md) demanded the unit, and the second parameter forbade it.

**Fix.** If it is written in the declared unit, the others get its number, as in 0.7.0. In another unit it is refused, as they could mean either.

**Cost.** Each case of such a sweep is resolved in full.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
