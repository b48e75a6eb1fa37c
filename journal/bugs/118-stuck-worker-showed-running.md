# 118: a stopped worker, or a hanging disk, showed `running` for 60 s

**How it showed.** Found by the directed tests of 0.4.0. Status said only that the run waited for a step, as it does for a slow model.

**Cause.** The host could see that the worker was stopped, or that its disk did not answer, and told nobody until it gave the worker up.

**Fix.** A worker that has work, wants no core and has not moved for 3 s is stuck if it is stopped, or if the agent's own writes have hung for 3 s. So is one that has
waited in the kernel for 6 s. The host lists these in its heartbeat, so a new master knows at once. The run is then `stalled`, with the reason.

**Cost.** None was measured. The worker is given up no sooner than before: it may go on, and a rebuild can cost a whole replay. A model that sleeps in a long call while
the disk hangs is taken to wait for that.

**Test.** `tests/host/workers/test_stuck_worker_fleet.py`.
