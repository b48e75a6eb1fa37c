# 271: a run with all its rows lost its seat to a later run

**How it showed.** With `host_seats = 1` on two hosts and no fault, a run saved its last row and then stalled, while a later run took its seat. Found by a tester (a model) of the hosts.

**Cause.** Its second copy queued on the other, full host, and the working copy was released on a host where the run had no claim.

**Fix.** A second copy that has no place elsewhere within a second queues on the working copy's host, before that is released.

**Cost.** On full hosts both computations are made on one, so a fault of that host's which repeats exactly is not seen.

**Test.** `tests/master/test_repeats_fleet.py`.
