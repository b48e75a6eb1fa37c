# 4840: A first forecast was over ten times too short

**How it showed.** A trial of 0.6.0 noted a forecast of 2.9 minutes for a run of over 38, and kept no script. 180,000 steps at 70 a round trip of 60 ms give nearly that figure, which pointed to the guess before a run.

**Reproduced** with `convoy example exported`: `explain` said "about 4.1 min (from 76 s to 1 h 24 min)". From its 15th second the run's own forecast was 3.2 to 4.2 hours, which is the pace without scouts.
That was on two crowded cores, where scouts gained almost nothing, and the run was stopped after 1,600 steps. With CPU to spare such loops make about 4 steps a round trip, or one hour.

**Cause.** The guess knew two kinds of loop, and both came from fixed-step models. It is [known](../forecast.md#after-newtons-method) to be far too short for adaptive solvers.

**Fix.** `check` already warns of an adaptive solver where a unit uses its own, and could have Convoy's. Such a loop is now guessed to gain 4 steps a round trip, and at worst nothing. The same file gets "about 1 h 02 min (from 75 s to 3 h 52 min)".

**What is left.** The sign is no proof. An export for co-simulation only may be adaptive too, and is still guessed too short. One of both kinds with a fixed step is now guessed too long. The manual says that a guess can be ten times off.

**Test.** `test_a_loop_of_exporters_own_solvers_is_guessed_to_gain_little`.
