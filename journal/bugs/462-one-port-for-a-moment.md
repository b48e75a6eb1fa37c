# 462: a model that has its fixed port only for a moment is limited to one instance

**Open.**

**How it showed.** A licence client binds a fixed port for one query, or shares it with `SO_REUSEADDR`. A run with two units of it is refused. 0.4.0 finished. Found by a tester (a model) of hosts.

**Cause.** Its probe cannot do without the port, so each instance locks it for life ([fixed ports](../fixed-ports.md)).

**Considered, and not built.** Giving such a port up with its socket, as in [460](460-passing-ports.md). A model that checks its port, and starts its solver there later, looks the same,
and its datagrams could then reach another run's solver.

**Test.** `test_two_units_that_each_have_one_port_for_a_moment_finish` in `tests/host/test_passing_ports.py`, expected to fail.
