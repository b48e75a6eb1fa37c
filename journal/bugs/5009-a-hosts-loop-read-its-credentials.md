# 5009: a host's event loop read its credentials from disk

**Found by** CI. The fix of 5282 caused it, and no release has it.

**Cause.** A snapshot's name has its cluster's id, for which the credentials are loaded on first use. That was done on the loop, so a hanging disk could have stopped the host's heartbeats.

**Fix.** It is done in a thread, at the cost of one more handoff for each snapshot that is stored, fetched or deleted.

**Test.** `test_the_loop_touches_no_file_for_heartbeats_workers_or_snapshots`.
