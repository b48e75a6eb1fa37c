# 5057: A host's limit after a stop stalled the run (fixed)

**How it showed.** A model would have used up its descriptors 20 steps after its run's stop. The run never ended. Found by a tester of rows.

**Cause.** Each copy was lost together with the earlier rows of its block, which held the stop.

**Fix.** The next copy's blocks are halved down to that step, as after a crash between calls.

**Cost.** A few round trips after such a loss.

**Test.** `test_a_hosts_limit_after_a_stop_does_not_count`.
