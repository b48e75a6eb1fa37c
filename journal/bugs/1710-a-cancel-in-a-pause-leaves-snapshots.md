# 1710: A cancel in a pause leaves snapshots

**Open.** A run that is cancelled while paused leaves its snapshots in the vault, until they are swept as orphans after three days.

**Probable cause.** A host deletes them when it is told to end a copy of a run that is over. A paused run has no copies.

**A fix would** tell one host of each supplier of the end.

**Test.** `test_a_cancelled_run_leaves_no_snapshots`, in `tests/broker/admission/test_admission.py`.
