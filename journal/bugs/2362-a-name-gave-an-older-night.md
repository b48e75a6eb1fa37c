# 2362: after a restore, a run's name and `last` gave an older night

**Fixed.** Found by a tester of the archive.

**How it showed.** Of four nights with a run `wltp`, `results wltp` gave the third. If 7361b0ec had archived them, it gave the first, and so did `last`. Runs that were taken in also lost who had cancelled them.

**Cause.** Names were looked up in the directory's order, and batches are taken in by their random ids. An index of 7361b0ec names no submitter, so its batch was passed over as somebody else's.

**Fix.** Lookups and lists go by age. A name or `last` is refused if a batch with no known submitter is newer than the asker's own. An archived status holds who cancelled its run, and the first such cancellation of a batch is put into the directory again, for `convoy batches`.

**Cost.** Such a run needs its id. The key of a batch that 7361b0ec archived is stored nowhere but in the lost directory, so repeating it makes a new batch.

**Tests.** `test_a_name_or_last_never_gives_an_older_night_after_a_restore` and the next in `tests/broker/archive/test_restored_brokers.py`.
