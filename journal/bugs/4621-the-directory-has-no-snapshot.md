# 4621: A start replays every batch that there ever was (open)

**Found** while measuring [shelves](../years.md). A batch costs about 5 kB of memory, and a run that had to wait 5 µs of each start.

**Cause.** The directory has no snapshot, and remembers deleted batches so that no backup brings them back.

**Fix.** None yet.

**Test.** `test_a_start_does_not_replay_every_batch_that_ever_was`, which is expected to fail.
