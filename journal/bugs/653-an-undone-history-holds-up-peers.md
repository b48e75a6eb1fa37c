# 653. A backup of an undone history holds up its peers

**How it shows.** Found by a tester (a model) of the fix of 643. A fourth broker was added and a batch ran, and all were restored from before that. One broker later got a backup with that batch.
For two minutes, a peer that rebooted stayed `starting`, and replacing the restored broker halted the cluster for the undone runs. Nothing that the cluster had kept was lost.

The same tester's simulation makes random removals, write-offs, restores and single backups. Of 80 such histories, one halted falsely, one left a run with two sound copies, and nine left a broker `starting`.
Some of the nine may come from the simulator, which does not model who dials whom. None lost a run. Of seven that were run again without 643's fix, all failed there too. We did not trace them.

**Cause.** Of the form on the fleet: peers take on the backup's summaries of the undone runs. Those name a member that the cluster never had, so nobody refills them until the sweeper deletes them.

**Fix.** Such a store is [set aside](../generations.md), and nothing that it says is believed.

**Test.** `test_a_backup_with_an_undone_batch_holds_up_no_peer` in `tests/broker/restore/test_timelines.py`.
