# 5356: A nudge took a decaying state below zero

**Found** by the tester of the solver's fixes. 0.7.0 is right: the fix of 5151 caused it.

**How it showed.** A fan coasts down, and a power of its speed is in a heat transfer. The run failed with the model's "Invalid root" once the speed was under two millionths of its peak.

**Cause.** Nudges in `jacobian.c` go the way that a state moves, and their length follows its earlier peak.

**Fix.** A nudge that would take a state below zero goes upwards.

**Cost.** None.

**Test.** `test_a_state_that_decays_is_never_shown_below_zero`, in `tests/fmi/run/test_solver_at_limits.py`.
