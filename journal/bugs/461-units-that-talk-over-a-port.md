# 461: a run fails if one unit connects to another's fixed port

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Units still cannot talk over a port, for the reason below. A model that calls in vain in its probe is now not offered, so its run is refused and does not fail.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** One unit serves at a fixed port, and another of the run asks it. 0.4.0 finished. Now the run fails, and says that the unit needs a fixed port that another has.
Found by a tester (a model) of hosts.

**Cause.** [The watch on ports](../fixed-ports.md) takes any dial of another instance's port for a clash.

**Considered, and not built.** Letting an instance dial a holder of its own run. A lock names the run and the unit, but not the computation, so the first computation's solver could serve
the second, or a replay. And a model that dials before it starts its own solver would get the other unit's values, with nothing said.

**Why it stays a failure.** What passes over that port is in no log. Every group is [computed twice](../computing-twice.md), and rebuilt after a fault, from its logged inputs alone.
The other unit's server is then gone, or at another step, or on another machine, and units that no connection joins are not even in step the first time. So such rows cannot be known to be right.
0.4.0 finished only where both units happened to share a machine, and checked nothing.

**Test.** `test_a_unit_asks_the_server_of_another_unit_of_its_run` in `tests/host/sandbox/test_passing_ports.py`, expected to fail.
