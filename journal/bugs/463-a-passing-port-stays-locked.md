# 463: an instance that picks ports by chance is now and then ended and started again

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** Two units took a random UDP port in each of 4,000 steps, on a machine with many other connections. Workers were ended five times, and the run finished with the right rows in 48 s at most.
A much longer run might never finish. Found in testing the fix of [460](460-passing-ports.md).

**Cause,** by reading. A port is given up only when no socket has its number, of either protocol, so a stranger's connection in `TIME_WAIT` keeps it locked. Another instance that picks it waits 2 s, and is ended.
So is one that dials a port which another has only just closed. Each new abstract socket also still costs a look into every process.

**Mended in part.** An instance may dial its own server at a number that another has locked. A look for a server reads only the descriptors of marked processes.
Being ended no longer counts against the model ([474](474-a-clash-counted-as-a-crash.md)).

**Tried, and taken out.** With both of these, two units with a random port in each of 4,000 steps were never ended.

- Giving a port up once the instance had closed the socket that it bound. An accepted connection may still have it, and another run then got wrong rows ([471](471-a-connection-outlived-its-ports-lock.md)).
- Telling an instance that picks by chance that an ephemeral port is in use. In a plain loop it would be free, and nothing shows that the model copes ([470](470-a-port-was-said-to-be-in-use.md)).

**Tests.** `test_a_datagram_port_is_given_up_though_a_connection_has_its_number` and the one after it, in `tests/fmi/sandbox/test_switchboard.py`, are expected to fail.
