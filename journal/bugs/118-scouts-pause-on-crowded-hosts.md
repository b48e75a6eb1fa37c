# 118, in part. Runs with scouts pause on crowded hosts (open)

**How it shows.** Found by the directed tests of 0.4.0. `bench standstill --seconds 45`, with 400 runs on two one-core hosts, and everything else on a third core of a busy
machine: 5 of the 320 runs with scouts paused for over 5 s, the worst for 6.7 s. The 80 plain ones paused for at most 3.4 s. One run.

**Cause.** A worker forks its scout on the thread that takes its real steps. On a crowded host forks queue for the kernel's locks, and each waits for a core again.
[The earlier traces](../starved-scouts.md) show waits of seconds there. These last pauses were not traced one by one.

**What was tried.** Resting after a slow fork, plain steps beside a late scout, a lot for the first try, and two kinds of niceness: see that page. They took the worst from 27 s to 7 s.

Then a gate: one worker of a host forks at a time, and one that finds it shut takes plain steps, so that no fork queues behind another. It was taken out.
`bench standstill --seconds 35 --runs 150 --costly 50` on three cores of a busy machine, two runs each, by turns, with no check of the rows:

| Runs with scouts | Worst pause | Median steps of cheap runs | Of costly runs |
| --- | --- | --- | --- |
| As it is | 5.8, 3.2 s | 451, 489 | 34, 39 |
| With the gate | 2.9, 4.1 s | 35, 28 | 32, 41 |

The pauses differ no more than two runs of one build do, and cheap runs lose over nine tenths of their steps. With 400 runs, the worst pauses were 16.9 and 8.4 s
without it, and 5.9 and 5.5 s with it. But plain runs then paused for 4 to 10 s too, and in three of those four runs the batch had barely started by the end, so they decide nothing.
A worker that gets through the gate can still lose its core in the fork. It is worth measuring again on cores of its own.

| Not built | Why |
| --- | --- |
| Fork from another thread | A scout must be a copy of the units between two steps, so they must stand still until the fork is done. |
| Fork from a standing twin of the worker | The twin must take every real step too, which doubles the CPU on just those hosts that lack it. |
| No scouts on a host that is short of CPU | Cheap runs made nine times as many steps with them in the run above. |

No row is affected. `submit --no-scouts` avoids it.

**Test.** `test_a_fork_that_is_kept_waiting_holds_up_no_real_step` in `tests/fmi/run/test_scouts.py` is expected to fail.
