# 1890: A cancel with no host up leaves snapshots

**Open.** A paused run was cancelled on a fleet while both hosts of one supplier were down. Its three images were still in the vault 16 s after they were started again.
They go as orphans, after three days. Nothing is lost. Found by a tester (a model).

**Cause.** It is the rest of [1710](1710-a-cancel-in-a-pause-leaves-snapshots.md): the master tells a host once, and only one that is linked then.

**A fix would** let a host ask which runs of its vault have ended.

**Test.** `test_a_run_that_is_cancelled_while_its_hosts_are_away_leaves_no_snapshots`, in `tests/broker/admission/test_admission.py`.
