# 2007: a dead archive could not be replaced

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** With A lost and C added, as the manual says, C got none of B's files.

**Cause.** Listing, mending and deleting each went through all archives, and gave up at the first that failed. So did the search for a forgotten seal.

**Fix.** A roll call says which archives answer, and waits 5 s, once, for one that hangs. The work is done in each of those by itself. A batch counts as done for that set of archives, so it is not tried again and again, ahead of older ones.
A new batch still waits for every archive.

**Cost.** Whenever an archive goes or comes, each batch's folder is listed once.

**Tests.** `test_a_dead_archives_successor_is_filled_and_deleting_reaches_the_others` in `tests/broker/archive/test_failing_archives.py`, and the act `replace_an_archive` of `sim.histories`.
