# 280. A stopped unit inside a loop shows as running

**How it showed.** Found by a tester (a model) of the hosts. In a loop of two units that each have a process, one got SIGSTOP. The run was still `running` 20 s later.
A lone unit's run is `stalled`, and says why.

**Cause.** A host looks at the process that last signed the worker's progress. A unit's process signs when it takes a call, which a stopped one never does.

**Fix.** A worker that has waited a while for an answer already asked whether the child had ended. It now also learns whether it is stopped, and then signs for it.

**Cost.** No further system call while units answer.

**Limit.** From the code, not tried: a unit that a debugger holds between two calls still shows as running. So does a stopped one whose call does not fit in the socket's buffer.

**Test.** `tests/host/test_stopped_units_fleet.py`.
