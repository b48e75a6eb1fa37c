# 394. One broker's backup wiped a run that a restore had brought back

**How it showed.** Found by a tester (a model) of the operator's tools. All brokers were restored to undo a deletion. Later one got its newest backup, which had the deletion. The others wiped the run, with no halt.
That broker also showed an undone cancellation.

**Cause.** A deleted log's mark always won, and an ended log was served without a merge.

**Fix.** Envelopes say how many overrides have reached every broker. A disk that knows of fewer is a backup from before. Its broker drops its marks, hears again of those that stand, and serves an end only once it has merged and caught up.

**What failed.** Knowing that in memory only. A tester (a model) restarted the broker before it had caught up, and its old directory deleted the run again. The ledger now has it, and the broker deletes nothing until its directory is the present one.

**Not taken.** Setting that store aside. It may have the last copies of other runs.

**Cost.** None while no such disk starts.

**Test.** `test_a_backup_with_deletions_and_ends_that_an_override_undid_spreads_neither` in `tests/broker/restore/test_startup_check.py`.

**Since 0.6.0,** [generations](../generations.md) have replaced this fix.
