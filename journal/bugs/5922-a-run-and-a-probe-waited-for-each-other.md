# 5922: A run with the only seat and a second host's probe waited for each other (fixed)

**Found** by a tester of [disputed probes](../disputed-probes.md), which brought it. A model with one seat reached its second host during a run. That run never ended, and no other began.

**Cause.** The run's rows waited for that host, whose probe waited for the run's seat.

**Fix.** After its last step, a run that waits for a probe gives up its places.

**Test.** `test_a_run_gives_up_its_seat_for_the_probe_that_it_waits_for`.
