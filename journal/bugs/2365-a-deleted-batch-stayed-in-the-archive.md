# 2365: after a restore, a deleted run's rows stayed in the archive

**Fixed.** Found by a tester of the archive.

**How it showed.** 7361b0ec had deleted one of two archived runs. After a restore, deleting the other left all files.

**Cause.** An older index does not say who deleted a run, so that deletion was only inferred. A folder was cleared only if every run had a recorded deletion, and none was recorded for a batch that already seemed deleted.

**Fix.** A folder is also cleared if its indexes hold only runs that somebody deleted. Deleting what only seemed deleted is recorded.

**Cost.** None.

**Tests.** `test_deleting_the_last_run_clears_a_folder_whose_index_does_not_say_who_deleted_the_others` in `tests/broker/archive/test_restored_brokers.py`.
