# 152: a pause beside a dead broker shut every customer out

**How it showed.** One broker was dead and half the hosts were out. Another broker paused for 5 s. From then on no customer was served, though a majority was up.
Found by a tester (a model) of the core. The test of [bug 119](119-flaky-lagging-broker-test.md) showed a sibling: brokers in doubt would not even say that a run was stalled for want of a broker.

**Cause.** The fix of [bug 9](009-written-off-brokers-swallow-a-batch.md). The broker that had been left alone doubted too, so neither could vouch for the other.

**Fix.** A broker that has been in touch with any host throughout does not doubt: that host would have brought the notice of a write-off. Brokers in doubt give a `status` in which a
run lacks its brokers, as those without a majority do.

**Cost.** A written-off broker that is cut off together with some host serves on once it has a majority. So did a majority that was never parted.

**Tests.** `test_a_broker_that_was_alone_but_for_a_host_vouches_for_one_that_was_away` in `tests/broker/restore/test_startup_check.py`, and that of bug 119.
