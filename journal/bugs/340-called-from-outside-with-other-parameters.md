# 340: nothing outside finds a model at a port that its probe did not bind

**How it showed.** With some parameters, a model waits at a fixed port for another program's datagram, and goes on with 0 if none comes. Its run finishes with 0 in place of 5.
Found by the author (a model) of [stand-ins](../fixed-ports.md), before any release had them.

**Cause.** It got a stand-in. Only a probe, with default parameters, found out that a model needed its real ports.

**Fix.** Every instance has [its real ports](../fixed-ports.md), where the cost is too.

**Test.** `test_also_if_only_some_parameters_make_it_wait_for_a_call` in `tests/host/sandbox/test_fixed_ports.py`.
