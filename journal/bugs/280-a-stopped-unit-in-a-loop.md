# 280. A stopped unit inside a loop shows as running

**How it showed.** Found by a tester (a model) of the hosts. In a loop of two units that each have a process, one got SIGSTOP. The run was still `running` 20 s later.
A lone unit's run is `stalled`, and says why.

**Cause.** A host looks at the process that last signed the worker's progress. A unit's process signs when it takes a call, which a stopped one never does.

**Fix.** A worker that has waited a while for an answer already asked whether the child had ended. It now also reads the child's state, and signs for one that is stopped.
It does the same while a call waits for room in the socket.

**Tried.** Asking `waitid` for stops. It does not tell a parent of a child that a debugger holds, and a call larger than the socket's buffer never came to the question.

**Cost.** No further system call while units answer.

**Test.** `tests/host/workers/test_stopped_units_fleet.py`, with a signal, a debugger and a call of 8 MiB.
