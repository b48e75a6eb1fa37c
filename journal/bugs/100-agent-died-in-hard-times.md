# 100: a shortage or a failing disk ended the agent

**How it showed.** Found by the directed tests of 0.4.0. The agent died, with all its copies, at a limit on processes and when its disk failed for 3 s.
Read errors at its start stalled runs for 10 minutes. A scouting worker crashed with over 1,024 open files.

**Cause.** Each look at a file started a thread, and any exception in a periodic job ended the process. A model that could not be read waited
as long as a broken one. The worker waited with `select`.

**Fix.**

- Up to eight threads stand by (`vault/threads.py`). Work for which none can be started waits for one.
- Every periodic job begins again after an error. The heartbeat's does not: it touches no file, so an error there is a bug in the agent's
  logic, and a new agent is the safer one.
- A model that met an error of the disk or a shortage is prepared again within 10 s, however long that has lasted.
- The lists of builds with flawed snapshots or scouts are waited for. A read error had made them empty.
- The worker waits with `poll`.

**Cost.** Eight idle threads. An agent whose folder cannot be made still exits at its start, when it has nothing to lose.

**Test.** `tests/host/models/test_hard_times.py`. The first report had 96 units with ten files each. Those now have a process each, so the test has one with 1,100.
