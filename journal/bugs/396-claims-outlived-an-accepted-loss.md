# 396. One broker's backup halted two sound brokers

**How it showed.** Found by a tester (a model) of the guards. All brokers were restored from Monday's backups, and the loss was accepted. Later one got Friday's. All halted, saying that the other two had old disks.

**Cause.** Friday's ledger had [their claims](236-survivors-vouch-for-a-restore.md) from the history that was given up, and they believed those.

**Fix.** Accepting a loss empties the claims, and none is taken from a broker that has yet to hear of it.

**Cost.** None.

**Test.** `test_one_backup_of_a_history_that_was_given_up_halts_nobody` in `tests/broker/restore/test_timelines.py`.
