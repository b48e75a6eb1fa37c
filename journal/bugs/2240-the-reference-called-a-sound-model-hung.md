# 2240: `convoy reference` called a sound model hung (fixed)

**How it showed.** One model made a thread at step 5, and another took 10 ms a step for 7,500 steps. The reference said that the first "hung for 60 s at step 5". Found by a tester of the clients, before any release had it.

**Cause.** Both computations of a unit share a progress file. The guard ended the runner inside a call, which the file then showed while the other units repeated their block.

**Fix.** The file is cleared whenever a runner is let go. It costs nothing.

**Test.** `test_a_runner_that_was_ended_in_a_call_is_not_taken_for_hung`.
