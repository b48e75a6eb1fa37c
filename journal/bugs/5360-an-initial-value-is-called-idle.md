# 5360: An initial value was called idle

**Found** by a tester of a scenario's layers.

**How it showed.** `--set` of a constant was refused if an event set its input from time 0, though it gave the initial state.

**Cause.** A rule for sweeps was applied to `--set` and variants too. Initialisation has no events.

**Fix.** Only a sweep is refused so, as in 0.7.0.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
