# 477: two units of a model that copes with a taken port failed their run

**How it showed.** The first unit kept an optional port as the source of a connection, or accepted one and closed its listener. The run failed with "needs a fixed port", and 0.4.0 finished it.
Found by a tester (a model) of fixed ports. The fix of [470](470-a-port-was-said-to-be-in-use.md) caused it, before any release.

**Cause.** The second unit's `bind` went to the kernel only once the first listened there.

**Fix.** It also goes if, after the usual 2 s, any open socket of its protocol has that port. It may succeed, so the unit gets a share ([479](479-a-bind-without-a-lock.md)).

**Cost.** Each later unit waits 2 s, once for each such port. So the tenth unit that looks for a free port from one number up waits 18 s.
A TCP socket that neither listens nor connects is not in `/proc/net/tcp`, so that run still fails, and says why.

**Considered.** Not waiting. A unit would then find a port in use that another has for one short query, which it never would in a plain loop. After a query of over 2 s it does ([347](347-an-optional-port-mattered.md)).

**Test.** `test_two_units_finish_that_keep_an_optional_port_for_a_connection` in `tests/host/sandbox/test_ports_in_use.py`.
