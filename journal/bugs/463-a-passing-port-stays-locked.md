# 463: an instance that picks ports by chance is now and then ended and started again

**Open.**

**How it showed.** Two units took a random UDP port in each of 4,000 steps, on a machine with many other connections. Workers were ended five times, and the run finished with the right rows in 48 s at most.
A much longer run might never finish. Found in testing the fix of [460](460-passing-ports.md).

**Cause,** by reading. A port is given up only when no socket has its number, of either protocol, so a stranger's connection in `TIME_WAIT` keeps it locked. Another instance that picks it waits 2 s, and is ended.
So is one that dials a port which another has only just closed. Each new abstract socket also still costs a look into every process.

**Considered, and not built.** Looking only at the protocol that was bound, which leaves TCP as it is. Answering `EADDRINUSE`, which risks the wrong rows of [347](347-an-optional-port-mattered.md).

**Test.** `test_a_datagram_port_is_given_up_though_a_connection_has_its_number` in `tests/fmi/test_switchboard.py`, expected to fail.
