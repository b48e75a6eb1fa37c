# 2363: `claim-archive` left the backup's retention in force

**Fixed.** Found by a tester of the archive.

**How it showed.** A whole cluster was restored into another folder, so nothing halted. After the claim, the backup's retention removed a batch that had since been kept.

**Cause.** Only an override suspended the retention. It also deleted from the directory while the brokers were strangers, and the claim carried that out.

**Fix.** The retention deletes only while the brokers may change some archive. A claim that takes anything over first records `Vouched`, as an override that ends a doubt does, and says so.

**Cost.** The retention waits while no archive answers. After a claim, it must be set again, and open invitations are void.

**Tests.** `test_a_restore_that_nobody_notices_does_not_undo_a_keep` in `tests/broker/archive/test_restored_brokers.py`, which used to expect the deletion from the directory, and the act `move_unnoticed` of `sim.histories`.

The directed test of [2003](2003-a-trial-restore-deleted-batches.md) waited for a trial's retention to delete, which it no longer does. To show that bug, the trial must now delete the batch itself.
