# 462: a model that has its fixed port only for a moment is limited to one instance

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** A licence client binds a fixed port for one query, or shares it with `SO_REUSEADDR`. A run with two units of it is refused. 0.4.0 finished. Found by a tester (a model) of hosts.

**Cause.** Its probe cannot do without the port, so each instance locks it for life ([fixed ports](../fixed-ports.md)).

**Tried for TCP, and taken out.** A port that no trial kept or dialled did not limit the model, and was locked only while its socket lived. That gave wrong rows where a connection outlived its listener
([471](471-a-connection-outlived-its-ports-lock.md)), and failed batches whose runs each finished alone ([472](472-a-batch-of-licence-clients-failed.md)). A refusal at submission is better than either.

**Not tried for UDP.** A UDP port that is closed may have been checked for a solver to come, to which a program's datagrams go unseen ([464](464-a-port-that-was-checked-and-given-up.md)).
And of a port that two instances have at once, by `SO_REUSEADDR`, the kernel decides which gets a call or a datagram.

**Test.** `test_two_units_that_each_have_one_port_for_a_moment_finish` in `tests/host/sandbox/test_passing_ports.py`, expected to fail.
