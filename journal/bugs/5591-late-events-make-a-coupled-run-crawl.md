# 5591: Late `add` events make a coupled run crawl (fixed)

**Found** by a tester of the fix of 5440, which caused it.

**How it shows.** Both inputs of a loop declare `min = -100`, and get an `add` in the last 10 of 6,000 steps. The run is 40 times as slow, like lockstep.

**Cause, fix and cost.** As for [5590](5590-a-what-if-from-a-coupled-run-is-refused.md): both inputs were exact for the whole run.

**Test.** `test_a_late_added_event_changes_nothing_before_it`.
