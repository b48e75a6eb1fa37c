# 463: an instance that picks ports by chance is now and then ended and started again

**How it showed.** Two units took a random UDP port in each of 4,000 steps, on a machine with many other connections. Workers were ended five times, and the run finished with the right rows in 48 s at most.
A much longer run might never finish. Found in testing the fix of [460](460-passing-ports.md).

**Cause,** by reading. A port is given up only when no socket has its number, of either protocol, so a stranger's connection in `TIME_WAIT` keeps it locked. Another instance that picks it waits 2 s, and is ended.
So is one that dials a port which another has only just closed. Each new abstract socket also still costs a look into every process.

**Fix.**

- A port is given up when none of the instance's own processes has its socket. Other sockets at that number no longer count.
- An instance that has closed more than 32 ports, and has waited 2 s for one in the kernel's range of ephemeral ports, is told that it is in use. Any program's connection could cause that, so it must cope.
- An instance may dial its own server at a number that another has locked.
- A look for a server reads only the descriptors of marked processes.

An instance is still ended if it picks a port outside that range which another keeps, as it cannot be told from one that needs that port.

**Cost.** Two units with a random port in each of 4,000 steps were never ended. They took 13 and 25 s with UDP and 44 s with TCP, on a loaded machine.

**Tests.** `test_a_datagram_port_is_given_up_though_a_connection_has_its_number` and the three after it, in `tests/fmi/test_switchboard.py`.
