# 1710: A cancel in a pause leaves snapshots

**How it showed.** A run that is cancelled while paused leaves its snapshots in the vault, until they are swept as orphans after three days.

**Cause.** A host deletes them when it is told to end a copy of a run that is over. A paused run has no copies.

**Fix.** The master tells one host of each group's supplier to delete them. What that misses, as with no host up or a second copy's own snapshots, is still swept as an orphan.

**Test.** `test_a_cancelled_run_leaves_no_snapshots`, in `tests/broker/admission/test_admission.py`.
