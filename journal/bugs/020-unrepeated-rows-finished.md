# 20: a model that stopped repeating itself finished with other bits

**How it showed.** A controller with a watchdog on the real clock gave 470 other rows of 601 after another supplier's cut of 5 s. A sensor with a random
seed, whose noise is 0 by default, gave other rows in every run. All finished. Found by the directed tests of 0.4.0.

**Cause.** Nothing compared a unit with an undisturbed one.

**Fix.** A run finishes only once a second copy of every group has given all its rows again. [The decision](../computing-twice.md) has the options and what failed.

**Cost.** Every model's real steps are taken twice, each input crosses the link twice, and a run ends some seconds after its last row is saved. A model
that writes to a shared path does so twice.

**Tests.** `tests/master/test_repeats.py`, and on a fleet `tests/promises/test_computed_twice.py`.

**Since then.** Rows that a replay disputes are [withheld](../audited-images.md#rows-in-dispute), so a failed run serves none that is known to be wrong.

Rows are also [compared before they are saved](../comparing-before-saving.md), wherever an early second copy keeps up. A bit that is flipped in a real runner for 0.3 s used to fail the run. It now finishes, with all 40,001 rows right.
That costs `saved_step` about half a second of lag for a pure group, and up to 2.5 s for any other. The tests are in `tests/master/test_early_copies.py`.

**Open.** Without such a copy, wrong rows are saved until the second computation reaches them, and `--partial` serves them. A run that is cancelled before then keeps them.
[That cannot be closed](../comparing-before-saving.md#why-the-rest-cannot-be-closed). `test_a_host_that_errs_for_a_moment_costs_only_time` in `tests/master/test_differences.py` is expected to fail.

**Tried first: always waiting.** A sketch gave every group a second copy from the start, and saved a row only once both had given it, a second apart. On the fake clock, at 60 ms:

| | Not comparing | Comparing first |
| --- | --- | --- |
| A loop in lockstep | 37.9 s | 37.9 s |
| A chain of nearly three times its credit | 1.9 s | 5.9 s |
| The longest gap between saves, when the second copy's host dies | 0.6 s | 4.2 s |
| A model whose seats allow no early copy | 38.0 s | It never saves a step |
