# 5008: after `host move`, earlier images stayed in the vault

**Found by** the tester of the fixes to recovery. The fix of 5282 caused it, and no release has it.

**Seen.** Neither `images = false` nor a run's end deleted the snapshots from before a recovery. They stayed for three days.

**Cause.** Snapshots' names now have their cluster's id, and a host deleted only under its present one.

**Fix.** `host move` notes the cluster that it leaves, in the credentials, and deletions cover those too. It costs two more listings a deletion for each move. Snapshots that 0.7.0 wrote before a recovery are still left to the sweep.

**Test.** `test_a_host_that_has_moved_deletes_what_it_stored_before`, and the note in `tests/fleet/test_recover.py`.
