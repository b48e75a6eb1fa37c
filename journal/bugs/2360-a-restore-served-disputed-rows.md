# 2360: a restore turned a failed run into a cancelled one, with its disputed rows

**Fixed.** Found by a tester of the archive.

**How it showed.** A run failed as its second computation differed at step 300, and was archived with 300 rows. After a restore it was `cancelled`, and served 619.

**Cause.** Versions of a run were ranked by their served rows, which a dispute lowers. The restored log had not yet noticed the dispute, so it counted as fuller.

**Fix.** A failed version that withholds rows beats every other unfinished one. Ranking by `saved_step` would not do, as the restored log can run on past it before it is stopped.

**Cost.** Such a failure also displaces a cancelled version that has more rows, which nothing has checked.

**Tests.** `test_a_restored_log_does_not_bring_back_rows_that_the_archive_withholds_as_wrong` in `tests/broker/archive/test_restored_brokers.py`. `sim.histories` has no model that fails to repeat itself.
