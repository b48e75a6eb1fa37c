# 464. A datagram reaches another run's solver at a port that was checked and given up

**How it shows.** A model checks that a UDP port, which a parameter names, is free. Seconds later it starts its solver there and asks it by `sendto`. Of two runs, one saved the other's values,
and its second computation then failed it. Found by a tester (a model) of the fix of 460, which caused it.

**Cause.** The lock goes with the socket of the check, and a run's datagrams are not watched.

**Fix.** An instance keeps a UDP port for life. A TCP port still goes with its sockets, as every dial of one is seen. Only an instance that has closed more than 32 ports gives up
its UDP ports, the first ones too, or two that pick by chance would be in each other's way for good. And a model's own `sendto` now tells the watch where it goes ([241](241-fixed-ports.md)), which covers those.

**Cost.** Two units of a run that each check one UDP port cannot share a machine ([462](462-one-port-for-a-moment.md)). The kernel may call a kept port free: an instance that then binds it is ended, and waits.
The odds are one in 28,000 for each pair of kept and picked port, up to 32 of each.

**Tests.** `test_as_does_one_that_checks_its_port_long_before` in `tests/host/sandbox/test_sockets_as_usual.py`, and `test_a_datagram_port_that_was_only_checked_stays_its_instances` in `tests/fmi/sandbox/test_switchboard.py`.
