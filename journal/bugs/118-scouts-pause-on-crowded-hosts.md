# 118, in part. Runs with scouts pause on crowded hosts (open)

**How it shows.** Found by the directed tests of 0.4.0. `bench standstill --seconds 45`, with 400 runs on two one-core hosts, and everything else on a third core of a busy
machine: 5 of the 320 runs with scouts paused for over 5 s, the worst for 6.7 s. The 80 plain ones paused for at most 3.4 s. One run.

**Cause.** A worker forks its scout on the thread that takes its real steps. On a crowded host forks queue for the kernel's locks, and each waits for a core again.
[The earlier traces](../starved-scouts.md) show waits of seconds there. These last pauses were not traced one by one.

**What was tried.** Resting after a slow fork, plain steps beside a late scout, a lot for the first try, and two kinds of niceness: see that page. They took the worst from 27 s to 7 s.

| Not built | Why |
| --- | --- |
| Fork from another thread | A scout must be a copy of the units between two steps, so they must stand still until the fork is done. |
| Fork from a standing twin of the worker | The twin must take every real step too, which doubles the CPU on just those hosts that lack it. |
| No scouts on a host that is short of CPU | Cheap runs made nine times as many steps with them in the run above. |

No row is affected. `submit --no-scouts` avoids it.

**Test.** `test_a_fork_that_is_kept_waiting_holds_up_no_real_step` in `tests/fmi/test_scouts.py` is expected to fail.
