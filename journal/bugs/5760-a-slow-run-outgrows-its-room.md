# 5760: A slow run could store many times what it was admitted with

**Found** while counting a log's records for [5334](5334-short-runs-store-more-than-is-counted.md).

**How it showed.** In the simulator, a run that takes one step between two saves stored 300 bytes for each row of 32. Nothing stopped it before the disks were full.

**Cause.** The number of records depends on time and on faults, which admission cannot know.

**Fix.** A run that has outgrown its room waits while most of its brokers have none to spare: see [room on disks](../room-on-disks.md).

**Cost.** It gives up its places meanwhile, as in a pause.

**Test.** `test_a_run_that_needs_more_waits_while_the_disks_have_none_to_spare`.
