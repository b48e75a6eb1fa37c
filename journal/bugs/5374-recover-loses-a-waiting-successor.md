# 5374: `recover` loses a successor that waits (open)

**Found** by the tester of the fixes to `recover`. 0.7.0 has it too.

**How it shows.** After `give-up`, a successor is still queued. A recovery from all surviving stores fails it as lost, and exits with 1, though they hold its job and rows.

**Cause.** `_write_logs` lets a run wait only if its part is held. A successor has none, and `_entry` clears `continues`.

**Fix.** None yet. It should wait on with its predecessor's job.

**Test.** `test_a_successor_that_waits_is_not_lost`, which is expected to fail.
