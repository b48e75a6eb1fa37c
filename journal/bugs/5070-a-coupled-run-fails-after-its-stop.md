# 5070: A coupled run failed for what came after its stop (fixed)

**Found** by the tester of the fixes to clocks.

**How it showed.** A run with `[coupling]` would stop at step 300, and its model would open a socket at step 320. It failed at step 2. The refusal of later runs went with [5405](5405-lost-scouts-stuck-to-a-build.md).

**Cause.** Once two copies had lost their scouts to that call, the span was given up at its front, however far off the call was.

**Fix.** At that same point, a run that can stop early now ends its span just before the call, and a third copy takes the rounds up to there. The error stands behind those rows, so a stop comes first. The reference does the same. Counting every forbidden call as a failure at once would be quicker, but would also cut the windows of runs that a second copy saves.

**Cost.** Such a run waits for two new copies. Its bits follow the step of that call. So if only some of a build's processes make it, they can depend on the host, where the run used to fail on some hosts and finish on others.

**Test.** `test_a_socket_after_the_stop_fails_no_coupled_run` and `test_a_run_that_may_stop_takes_all_steps_before_one_that_no_scout_may`.
