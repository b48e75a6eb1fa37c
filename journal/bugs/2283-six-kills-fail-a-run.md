# 2283: Six kills of a worker in one step fail its run (K38)

**Fixed, but for open models.** Found by a review of 7361b0ec, by reading, and confirmed on the fake clock.

**Cause.** The kernel's killer of processes that take too much memory sends the same signal as anyone else. A model that always needs too much in one step must fail its run, so six kills counted as its crash.

**Fix.** A kill in a step counts against a model only if that can have caused it. The host says that it cannot (`Lost.is_from_outside`) if both of these hold:

- The kernel has killed nothing for want of memory since the worker began. `oom_kill` in `/proc/vmstat` counts those kills for all control groups, and `mm/oom_kill.c` raises it before it sends the signal.
- No model of the group can send a signal. A runner lets none out but `abort`'s, and a model that may share a process imports nothing that sends one.

Six such kills stall the run with the reason, and it goes on when they stop.

**Cost.** One field in `Lost`, and one read of `/proc/vmstat` for each worker. A model that a program such as earlyoom always kills now stalls its run, like any other that needs more than its host has free.

**What remains.** An open model may kill itself, and must then fail its run. A parent is not told who sent a SIGKILL, so six kills in one step still fail such a run.
So they do where the kernel has no such count. Before row 0, the trials of [201](201-a-hopeless-start-stalled.md) decide, as before.

**Not built.** The count alone, for all models: one that kills itself would stall for ever. A control group's `memory.events`: not every host has one.

**Tests.** The three after `killed_six_times_in_one_step` in `tests/master/test_failures.py`, of which the open model's is expected to fail. `test_kills_fleet.py` has a model that kills itself.
On a fleet, eight kills of a runner in one step left its run `stalled`. No real kill for want of memory was tried.
