# 20: a model that stopped repeating itself finished with other bits

**How it showed.** A controller with a watchdog on the real clock gave 470 other rows of 601 after another supplier's cut of 5 s. A sensor with a random
seed, whose noise is 0 by default, gave other rows in every run. All finished. Found by the directed tests of 0.4.0.

**Cause.** Nothing compared a unit with an undisturbed one.

**Fix.** A run finishes only once a second copy of every group has given all its rows again. [The decision](../computing-twice.md) has the options and what failed.

**Cost.** Every model's real steps are taken twice, each input crosses the link twice, and a run ends some seconds after its last row is saved. A model
that writes to a shared path does so twice.

**Tests.** `tests/master/test_repeats.py`, and on a fleet `tests/promises/test_computed_twice.py`.

**Since then.** Rows that a replay disputes are [withheld](../audited-images.md#rows-in-dispute), so a failed run serves none that is known to be wrong.

**Open.** Until the second computation reaches them, wrong rows are saved, and `--partial` serves them. A run that is cancelled before then keeps them. And a host that errs once fails a run that a third computation could have mended.
`test_a_host_that_errs_for_a_moment_costs_only_time` is expected to fail.

**Tried: comparing before saving.** [A sketch](../experiments/compare_before_saving.py) gives every group a second copy from the start, and saves a row only once both have given it, a second apart. On the fake clock, at 60 ms:

| | As it is | Comparing first |
| --- | --- | --- |
| A loop in lockstep | 37.9 s | 37.9 s |
| A chain of nearly three times its credit | 1.9 s | 5.9 s |
| The longest gap between saves, when the second copy's host dies | 0.6 s | 4.2 s |
| A model whose seats allow no early copy | 38.0 s | It never saves a step |

The time is bearable. But it doubles every host's instances, and can do nothing where seats, a licence or memory allow only one. There the two computations must follow each other, and the second needs the first's inputs from the log.
A whole fix would so need rows that are logged but not yet shown as saved, and that can be replaced. A fix for the rest needs a rewind of all stages, where today only one is rewound. Neither is built.
