# 20: a model that stopped repeating itself finished with other bits

**How it showed.** A controller with a watchdog on the real clock gave 470 other rows of 601 after another supplier's cut of 5 s. A sensor with a random
seed, whose noise is 0 by default, gave other rows in every run. All finished. Found by the directed tests of 0.4.0.

**Cause.** Nothing compared a unit with an undisturbed one.

**Fix.** A run finishes only once a second copy of every group has given all its rows again. [The decision](../computing-twice.md) has the options and what failed.

**Cost.** Every model's real steps are taken twice, each input crosses the link twice, and a run ends some seconds after its last row is saved. A model
that writes to a shared path does so twice.

**Tests.** `tests/master/test_repeats.py`, and on a fleet `tests/promises/test_computed_twice.py`.
