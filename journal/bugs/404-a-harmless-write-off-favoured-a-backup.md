# 404. After a harmless write-off, a backup outranked a newer disk

**How it showed.** Found by a tester (a model) of restores. Whole machines were restored, and one was written off with no log at risk. The host dialled and they halted.
A newer disk was put in. The override named nobody, and that disk's finished run was gone.

**Cause.** The write-off began an era, and the restored brokers elected in it. [The guards for a newer disk](395-a-backup-outranked-a-newer-disk.md) took every later era to mean that
an operator had given up the earlier records. [That is not so](181-an-override-hid-a-restore.md) for an override that put the log at no risk.

**Fix.** Both guards ask `LogState.gave_up`. It passes over the eras of dispensable brokers, which the ledger now notes, and those that the last override's `Spared` clears for the log.
An era that a broker cannot place counts as giving records up, as before.

**Not taken.** Ignoring eras for all that was written in doubt: a broker that catches up fetches confirmed records then, and a backup of a history that was given up would displace them.

**Cost.** A field in the ledger.

**Tests.** The two with `write_off` in their names in `tests/broker/restore/test_timelines.py`.

**What remained** is [bug 540](540-a-write-off-still-cost-a-newer-disk.md).
