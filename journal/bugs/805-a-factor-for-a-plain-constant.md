# 805: A plain constant's factor served any unit

**How it showed.** An offline SSP import gives a constant without a unit `factor = 1`. A sweep of it to "68 degF" then fed 68 degC. Found by a tester (a model) of [stated inputs](../stated-inputs.md).

**Fix.** Where a sweep states the unit of a constant that has a factor, the vehicle must state it too. The two were already held against each other.

**Test.** Under `tests/scenario/read`, by this bug's number.
