# 2540: one archive's stale mark lets a backup's retention delete a kept batch

Found by a tester (a model) of the fix of [2363](2363-a-claim-revived-the-retention.md), on a fleet. It breaks U22 and G17.

**How it showed.** A cluster has archives A and B. After a backup, a batch is kept and the retention turned off. The whole site is then restored in place, A included, so nothing halts.
`broker list` rightly says that B is only read, "as these brokers were restored". Yet the backup's retention deletes the batch from the directory and from A, and the advised `claim-archive` removes B's copy too.
The same happens if A is not restored, but was down since the `keep`. If both marks are current, the batch stays.

**Cause.** `Retention.review` waits only while no archive is owned. A's old mark still fits the backup.

**Fix.** The retention, also that of rows, waits while any archive shows the brokers as strangers. That costs disk until the operator claims it.

**Test.** `test_a_restore_that_some_archive_shows_does_not_undo_a_keep`.
