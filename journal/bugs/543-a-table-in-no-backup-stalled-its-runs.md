# 543. A run whose shared table was in no backup stalled for ever

**How it showed.** Found by a tester (a model) of operating. Four brokers were restored from backups taken one after another, and the loss was accepted. Runs that were in the last backup,
while their table was not, stayed `stalled` and named brokers that were up.

**Cause.** A table counted as lost only after a write-off, and an accepted loss writes nobody off.

**Fix.** It counts as lost too once its log has been ended empty, and no broker has a copy. The run then fails, and says to submit it again.

**Not taken.** Giving up after any override. One long past would then fail runs on a later loss, before the operator could put the disks back.

**Cost.** None.

**Test.** `test_a_run_whose_table_is_in_no_backup_fails_once_the_loss_is_accepted` in `tests/broker/submit/test_shared_tables.py`.
