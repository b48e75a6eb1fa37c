# 402. One broker's backup revived a removal that a restore had undone

**How it showed.** Found by a tester (a model) of the guards. broker-2 was replaced, and all were restored from before that. Later broker-3 alone got a backup from after the replacement.
broker-2 then turned callers away as removed, and the other two stayed `starting`. New runs finished, and no loss was seen.

**Cause.** broker-3's old directory dismissed broker-2, from which it had to merge before it got the present directory. Its copies of ended runs had moved to the replacement.
The others' had rested since the restore, so no later era outranked those moves.

**Fix.** While its directory [may be undone](394-a-backup-spread-an-undone-deletion.md), a broker dismisses nobody whom a peer lists, and reports neither brokers nor the moves of ended logs in a merge.
Peers ignore its list of brokers. Once it has the present directory, it takes back every ended log's move to a broker that this directory never had, and merges again (`forks.undo_move`).
That drops no job, row or end. A move among brokers that the cluster does have was left to stand, which became [643](643-a-backups-moves-cost-sound-copies.md).

**Second fix.** Another tester (a model) replaced two brokers. The backup then had all its peers as removed, admitted none, and so never heard that it was old. Its refusals made both sound brokers
turn callers away, and writing off those that it showed as down then lost a finished run. Now a broker's greeting says how many overrides it knows to be settled, and one that knows of a later one is admitted.
If a majority gets such backups, the brokers halt. They then also wait for the brokers that those backups list, until an operator writes them off, as those may hold saved data.

**What failed.** Only dismissing nobody: broker-2 was told to retire, and dropped its copy. Taking the moves back without keeping quiet: a peer had by then learnt that they were saved, and halted when they were gone.

**Not taken.** Taking back all moves of ended logs as soon as the backup is known to be old. It needs no proof from the directory, but would undo the moves that stand, too.

**Cost.** One more merge for such a broker. If the backup has runs that were first placed on the replacement, their other members serve but show `starting` until those are swept, for up to three minutes.

**Tests.** `test_one_backup_with_a_removal_that_a_restore_undid_shuts_no_broker_out` and `test_a_backup_from_before_an_override_keeps_the_moves_that_stand` in `tests/broker/restore/test_timelines.py`.
`test_a_backup_with_an_undone_removal_shuts_no_broker_out` in `tests/promises/test_restores.py` is on a fleet.

**Since 0.6.0,** [generations](../generations.md) have replaced this fix.
