# 1890: A cancel with no host up left snapshots (fixed)

**How it showed.** A paused run was cancelled on a fleet while both hosts of one supplier were down. Its three images were still in the vault 16 s after they were started again. Found by a tester (a model).

**Cause.** It is the rest of [1710](1710-a-cancel-in-a-pause-leaves-snapshots.md): the master tells a host once, and only one that is linked then.

**Fix.** A host notes in `data/deposits` what each copy has stored, a second copy's own snapshots too. Every 20 s it names those that have gone among its strays, and deletes theirs once a broker answers that the run is over.
Listing the vault would not do, as its names are hashes. A host that uploads nothing now sweeps orphans too, which it never did.

**Cost.** One message to each broker every 20 s while there are any. What a host stored that is lost or emptied, or in its last 2 s before a kill, still goes as an orphan.

**Test.** `test_a_run_that_is_cancelled_while_its_hosts_are_away_leaves_no_snapshots`.
