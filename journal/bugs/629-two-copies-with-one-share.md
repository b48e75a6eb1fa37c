# 629: a unit's new copy finds its port in use by the old one

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_ports_under_faults.py` replaces the tests named below. The rest describes 0.5.0.

**How it shows.** Two units of a run serve at one optional port, each on a loopback address of its own, on two agents of one machine. The host of the one that bound last is drained.
Its new copy is told that the port is in use, gives other rows, and the run fails with "does not repeat itself".
Suspected by a model that read the code of [479](479-a-bind-without-a-lock.md), and then shown on a fleet.

The suspicion was of the second computation. That did not show in eight runs: a model with such a port gets its second copy only after the first has ended.

**Cause.** A lock tells a unit's copies apart, but a [share](479-a-bind-without-a-lock.md) is its run's.

**Considered, and not built.** One share for each unit, so that its second copy waits. A unit has its share even if its `bind` was refused, so the commoner model with a port for a debugger could no longer move on its machine.

**Test.** `test_a_second_copy_of_such_a_unit_does_not_find_the_port_in_use_by_the_first` in `tests/fmi/sandbox/test_switchboard.py`, expected to fail.
