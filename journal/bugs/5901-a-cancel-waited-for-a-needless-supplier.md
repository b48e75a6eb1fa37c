# 5901: A cancelled run lost its drafts to a supplier that had confirmed them (fixed)

**Found** by a tester of the fix of [4223](4223-cancel-dropped-drafts.md), which left it.

**How it showed.** A run with one seat was paused, another supplier's hosts went down, and the run was cancelled. It ended with no rows. So it did after a takeover during such an outage.

**Cause.** A paused run needed places and seats for all its groups. And the log had only old votes, so a new master could not tell that the absent group owed nothing.

**Fix.** The votes are recorded when a run pauses or stalls. A cancelled run asks for places and seats only for the groups that still owe a row.

**Test.** `test_nor_does_another_suppliers_absence`.
