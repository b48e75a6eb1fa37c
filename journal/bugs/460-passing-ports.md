# 460: models that use passing ports crawled, and two of them stalled their run

**How it showed.** A model binds another port in each step: one that the kernel has just called free, or a random one. One unit took 60 s for 306 steps, and two stalled near step 100.
0.4.0 took 1.3 s for 500. Found by a tester (a model) of hosts, before any release had [the watch on ports](../fixed-ports.md).

**Cause.** Each new port cost a look into every process, 160 ms on a busy machine. And a lock outlived its socket, so the other instance soon picked a locked port, was ended,
and then waited for that port for good.

**Fix.**

- A trial bind shows that a port is vacant (0.06 ms). Processes are looked into only if `/proc/net` shows a server there.
- Ten times a second, an instance gives up each port that it did not start with, if the descriptors that bound it are closed and a trial bind succeeds.
  The first shows that no bind is still to happen, and the second that no program has the socket, even one that is yet to listen.
- A bind of a locked port waits up to 2 s for that. If the port is served, it waits only in an instance that has given up more than 8 ports. Such an instance's clashes are not remembered.
- A probe takes a port for chance if two trials had it, but the trial that would be refused it does not ask for it, and gives the same rows.

**Cost.** 500 steps take 2.4 s with one unit and 5 to 6 s with two, on a loaded machine. An instance that has given up a port and then sends it a datagram is not seen ([241](241-fixed-ports.md)).

[463](463-a-passing-port-stays-locked.md) and [464](464-a-port-that-was-checked-and-given-up.md) have since changed when a port is given up.

**Tried.** `/proc/net` alone takes 20 ms for each port, as the kernel walks its whole table of connections. One unit then took 23 s.

**Tests.** `tests/host/sandbox/test_passing_ports.py`, and the three that follow `LOCKED` in `tests/fmi/sandbox/test_switchboard.py`.
