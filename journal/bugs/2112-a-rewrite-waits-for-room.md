# 2112: a rewrite in a full archive could wait for room

**Fixed.** Found by a review of the archive's design.

**How it showed.** A deleted run's rows stayed in a file that it shared, and `convoy broker list` said that the archive was full.

**Cause.** All new files were written before any old one went, and could need more than the reserve of 2 MiB and the rows that were freed.

**Fix.** A deletion goes in steps. Each rewrites one file, or 1 MiB of them, and seals an index that lists the others as `unpurged`. The old files go before the next step. The reserve grows when a batch is archived whose step would not fit.

**What was weighed.** Removing the old file first would leave other runs with no copy. A larger reserve alone only moves the limit.

**Cost.** A step takes a round of 2 s and an entry of the directory, so scattered deletions from a large batch reach the archive later. A batch that 7361b0ec archived does not grow the reserve. The figures that replace expired rows must still fit at once.

**Tests.** `test_a_run_is_deleted_from_a_full_archive_whose_reserve_is_too_small` in `tests/broker/archive/test_restored_brokers.py`, and the one before it.
