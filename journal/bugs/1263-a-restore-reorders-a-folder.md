# 1263: A restore changes the order of a folder's entries (fixed)

**Cause.** A restore makes a folder's files anew, by their names. On tmpfs and XFS a listing follows the order in which they were made, and on ext4 a seed of each file system.
So a model that depends on that order could have saved wrong rows after a restore, until its second computation failed the run. Found by a tester (a model) who read the code.

**Fix.** A restored instance that lists a folder is ended, and replays, as for [any other answer that follows the host](../recovery-from-images.md#what-a-restored-instance-can-learn).

**Not taken.** Sorted listings: they would differ from 0.5.0's and the reference's.

**Test.** Under `tests/fmi/runner`, by this bug's number.
