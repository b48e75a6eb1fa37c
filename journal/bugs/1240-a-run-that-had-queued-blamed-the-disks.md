# 1240. A run that had queued blamed its brokers' disks (fixed)

**How it showed.** In a campaign of 2,400 short runs on a sound fleet, `convoy status` kept saying "3 runs held up", and of each: "It has saved nothing for 17 s: it waits for its brokers' disks."

**Cause.** A standstill was counted from when the master took the run. So any run that had waited 8 s for its places was held up from its start until its row 0 was saved. In a campaign that is nearly every run.

**Fix.** It is counted from the run's start at the earliest.

**Test.** `test_a_run_that_has_queued_for_long_is_not_held_up_once_it_starts` in `tests/master/test_starts_and_shares.py`.
