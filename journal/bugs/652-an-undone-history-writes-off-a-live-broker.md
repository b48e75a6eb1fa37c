# 652. An undone history's write-offs outlive it

**How it shows.** Found by a tester (a model) of the fix of 643. Both forms take a removal, a restore with an accepted loss, and a second restore to before that removal.

- With two brokers removed, the second restore has no majority. Writing those two off by hand got all 30 runs back.
- With one replaced, all come up. If a broker later gets a backup from between the restores, its peers write off the live broker that it had as removed, and `status` gives nothing.

A further tester (a model) showed that one restore is enough, if a broker that it undid is added again on its old disk. No row was lost.

**Cause.** Every override also writes off the brokers that were removed, as the best copy of a log may still name them. A write-off is for good: its notice lies beside the credentials, which a restore keeps, and every envelope spreads it.

**Fix.** Such a store is [set aside](../generations.md), and no lasting notice names a broker that was only removed. Notices that 0.5.0 wrote stay.

**Test.** `test_a_backup_of_an_undone_history_writes_off_no_live_broker` in `tests/broker/restore/test_timelines.py`.
