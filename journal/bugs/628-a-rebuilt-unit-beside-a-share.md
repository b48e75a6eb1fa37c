# 628: a rebuilt unit waits for ever for a port that another unit shares

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_ports_under_faults.py` replaces the tests named below. The rest describes 0.5.0.

**How it shows.** Two units of a run, in different groups, serve at one optional port, each on a loopback address of its own. The one that bound first is killed.
The run was still stalled 60 s later, with "another instance has its fixed port". It finishes if the other is killed, or if both are in one group.
Suspected by a model that read the code of [479](479-a-bind-without-a-lock.md), and then shown on a fleet.

**Cause.** The lock has gone with the first unit. The second has only a share, so its server looks like one that a killed host has left.

| Considered, and not built | Why not |
| --- | --- |
| Letting a run with a share take the lock | The server may indeed be a leftover, or the unit's other copy. With the lock, the unit could ask it. |
| Handing the lock to the unit with the share | It has that share even if its `bind` was refused. A rebuilt unit that needs the port would then fail its run. |
| Naming a share's unit and process | It could work, with [629](629-two-copies-with-one-share.md). Every server at the port must then be traced to such a process. |

**Test.** `test_a_unit_is_rebuilt_while_another_serves_at_its_port_on_another_address` in `tests/host/sandbox/test_ports_in_use.py`, expected to fail.
