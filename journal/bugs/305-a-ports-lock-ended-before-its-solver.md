# 305: a port's lock is free before the solver is dead

**How it showed.** A model's solver inherits no files, and is left for Convoy to end. In batches of 20 runs on two agents of one loaded machine, 2 and 4 runs failed, most after
saving another run's values. With the gap held open, a run finishes with them. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** The lock ends with the worker. The solver is killed only once the nursery has reaped that, and another agent's instance can start in between.

**Fix.** The lock of [a port](../fixed-ports.md) is held by the nursery, until the kernel says that the instance's last program has ended.

**Cost.** See that page.

**Test.** `test_a_solver_that_outlives_its_worker_by_a_moment_answers_no_other_run` in `tests/host/sandbox/test_fixed_ports.py`.
