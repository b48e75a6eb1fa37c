# 462: a model that has its fixed port only for a moment is limited to one instance

**How it showed.** A licence client binds a fixed port for one query, or shares it with `SO_REUSEADDR`. A run with two units of it is refused. 0.4.0 finished. Found by a tester (a model) of hosts.

**Cause.** Its probe cannot do without the port, so each instance locks it for life ([fixed ports](../fixed-ports.md)).

**Fix, for TCP.** A trial reports which sockets it still has after its last step. A TCP port that no trial kept or dialled does not limit the model. In a run it is locked for as long as its sockets live,
and another instance's `bind` waits up to 2 s for that. A model that only checked the port, and starts its solver later, is safe too, as its `bind` and each `connect` are seen.

**Cost.** Two units of that last kind now fail their run in a step, where it was refused at submission.

**What remains** is refused, and says why. A UDP port that is closed may have been checked for a solver to come, to which a program's datagrams go unseen ([464](464-a-port-that-was-checked-and-given-up.md)).
And of a port that two instances have at once, by `SO_REUSEADDR`, the kernel decides which gets a call or a datagram.

**Test.** `test_two_units_that_each_have_one_port_for_a_moment_finish` in `tests/host/test_passing_ports.py`, whose UDP case is expected to fail.
