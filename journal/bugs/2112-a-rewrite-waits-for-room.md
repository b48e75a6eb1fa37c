# 2112: a rewrite in a full archive can wait for room

**Open.** Found by a review of the archive's design.

**How it showed.** A deleted run's rows stay in a file that it shares, and `convoy broker list` says that the archive is full. Deleting a whole batch still frees room.

**Cause.** The new files are written before the old ones go, and may need more than the reserve of 2 MiB and the rows that were freed.

**What was weighed.** Removing the old file first would leave other runs with no copy. A larger reserve only moves the limit.

**Tests.** `test_a_run_is_deleted_from_a_full_archive_whose_reserve_is_too_small` in `tests/broker/archive/test_restored_brokers.py` is expected to fail.
