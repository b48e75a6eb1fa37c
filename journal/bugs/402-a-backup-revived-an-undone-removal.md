# 402. One broker's backup revives a removal that a restore undid

**How it shows.** Found by a tester (a model) of the guards. broker-2 was replaced, and all were restored from before that. Later broker-3 alone got a backup from after the replacement.
broker-2 then turned callers away as removed, and the other two stayed `starting`. New runs finished, and no loss was seen.

**Cause.** broker-3's old directory dismisses broker-2, from which it must merge before it gets the present directory.

**What failed.** Dismissing nobody, and reporting no brokers or removals, while the directory [may be undone](394-a-backup-spread-an-undone-deletion.md). The directory then mended.
But a run that had ended before the restore has no record of the new era, so the backup's copy, which had moved to the replacement, counted as the better one. broker-2 was told to retire and
dropped its copy, and broker-1 stayed behind. That is one copy fewer than without the change, so it was taken out.

**Open.** A fix must also void the changes of members that an override gave up, in logs that have rested since.

**Test.** `test_one_backup_with_a_removal_that_a_restore_undid_shuts_no_broker_out` in `tests/broker/test_timelines.py` is expected to fail.
