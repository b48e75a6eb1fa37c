# 2003: a restore on trial deleted the real cluster's batches

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** A backup was started in another folder. Its retention removed, from both archives, a batch that the real cluster had since kept.

**Cause.** An archive bore no mark of its owner, so any directory's word was enough to delete.

**Fix.** [A mark](../archive-and-restores.md#who-may-change-it) names the owner's data folders, its last override and an entry of its directory. Other brokers only read, until `convoy broker claim-archive`.

**Cost.** A folder `owner` in each archive, which is listed about once a second, and a command after a restore to other machines. The design's file lists [what the mark cannot tell](../archive-and-restores.md#what-is-left).

**Tests.** `test_a_restore_on_trial_reads_the_archive_and_changes_none_of_its_batches` and the next three in `tests/broker/archive/test_restored_brokers.py`, and the act `trial` of `sim.histories`.
