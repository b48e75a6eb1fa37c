# 5924: A brief outage gave a run a disputed platform, and that failed it (fixed for brief ones)

**Found** by a tester of [disputed probes](../disputed-probes.md), which brought it. One of two hosts had an update that changed a model's last bits. A run that came while the other was away for 4 s began on the first, and the other then contradicted it.

**Cause.** Only rivals that were up kept a run from beginning.

**Fix.** One that is away does too, for the 5 minutes that a rerun waits for its platform. So an outvoted faulty host gets no run in a brief outage either.

**Left.** After a longer outage, or a restart of the broker during one, the run begins, and fails if the rival returns before its end. Waiting for ever would let one dead host stop a model that a sound one can run.

**Test.** `test_an_outvoted_host_gets_no_run_while_the_others_are_briefly_away`.
