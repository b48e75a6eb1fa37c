# 5374: `recover` loses a successor that waits (fixed)

**Found** by the tester of the fixes to `recover`. 0.7.0 has it too.

**How it shows.** After `give-up`, a successor is still queued. A recovery from all surviving stores fails it as lost, and exits with 1, though they hold its job and rows.

**Cause.** `_write_logs` lets a run wait only if its part is held. A successor has none, and `_entry` clears `continues`.

**Fix.** A successor that has not begun waits on, and keeps `continues`, if its predecessor's log was recovered. One that was cancelled also does if its predecessor was deleted.

**Test.** `test_a_successor_that_waits_is_not_lost`.
