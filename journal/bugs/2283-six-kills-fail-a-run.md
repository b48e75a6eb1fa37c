# 2283: Six kills of a worker in one step fail its run (K38)

**Open.** Found by a review of 7361b0ec, by reading, and confirmed on the fake clock.

**Cause.** The kernel's killer of processes that take too much memory sends the same signal as anyone else. A model that always needs too much in one step must fail its run, so six kills count as its crash.

**Not tried yet.** The host could tell the two apart by `oom_kill` in its control group's `memory.events`.

**Test.** `test_kills_from_outside_fail_no_run` is expected to fail.
