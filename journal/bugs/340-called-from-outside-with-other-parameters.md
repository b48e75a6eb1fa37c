# 340: nothing outside finds a model at a port that its probe did not bind

**How it showed.** With some parameters, a model waits at a fixed port for another program's datagram, and goes on with 0 if none comes. Its run finishes with 0 in place of 5.
Found by the author (a model) of [stand-ins](../private-ports.md), before any release had them.

**Cause.** It gets a stand-in. Only a probe, with default parameters, finds out that a model needs its real ports.

**Open.** A model with `host_seats = 1`, which such models were told to have before, gets real ports unless its probe used stand-ins. Giving the real port
whenever the probe did not see it would bring back [241](241-fixed-ports.md) for each model whose port is a parameter, which is far more common.
`convoy reference` has no such setting.

**Test.** `test_also_if_only_some_parameters_make_it_wait_for_a_call` in `tests/host/test_fixed_ports.py`, expected to fail without that setting.
