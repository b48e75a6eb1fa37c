# 3440: A sweep's limits in another unit than the vehicle's passed a run that broke them

**How it showed.** Found by a tester (a model) of recent fixes. An output with no unit, at 60 degC, broke the vehicle's "45 degC", and passed a sweep of "104 degF" and "113 degF". Swept files did the same.

**Cause.** The fix of 3173 compares a batch's cases with each other, and the vehicle is none of them.

**Fix.** As for [3441](3441-swept-tables-in-another-unit-were-fed-unconverted.md): a column or constant whose unit the sweep changed is refused where a check or figure compares it with something that has no unit. So it is as the `signal` of a rule with a plain `min`, `max`, `above` or `below`, which would change its meaning.

**Cost.** That of 3441. If the vehicle states no unit, a single one in the sweep is still taken to be the output's, and a swept file that states none is compared as it is.

**Test.** `tests/scenario/resolve/test_vehicle_units.py`.
