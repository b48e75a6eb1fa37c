# 122: simulated snapshots went wrong only at once

**How it showed.** Thousands of seeds of the system simulator passed on code that had [bug 7](007-unconfirmed-rows-were-saved.md).
Found by the directed tests of 0.4.0.

**Cause.** A toy's snapshot was spoilt as it was restored, so the steps that it had to repeat always showed it. And the checker allowed withheld rows.

**Fix.** A restored toy can now go wrong in a step that no copy has taken yet. The checker allows no withheld row, and no wrong input
after such a step.

On 86f7b32, 13 of seeds 0 to 199 then fail: 5 save a wrong row, and 8 withhold saved ones. With bug 7 fixed, none of seeds 200 to 999 does.

The simulators also skew clocks, and lose, remove and replace several brokers at once, beside overrides and restores (`tests/sim/operations`).

**Cost.** None.

**Test.** `tests/sim/system/test_seeds.py` plants the old behaviour, and requires that it is caught.
