# 5356: A nudge takes a decaying state below zero (open)

**Found** by the tester of the solver's fixes. 0.7.0 is right: the fix of 5151 caused it.

**How it shows.** A fan coasts down, and a power of its speed is in a heat transfer. The run fails with the model's "Invalid root" once the speed is under two millionths of its peak.

**Cause.** Nudges in `jacobian.c` go the way that a state moves, and their length follows its earlier peak.

**Fix.** None yet. No nudge should cross zero.

**Test.** `test_a_state_that_decays_is_never_shown_below_zero`, which is expected to fail.
