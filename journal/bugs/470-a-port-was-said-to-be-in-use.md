# 470: a model was told that a free port is in use

**How it showed.** Four units each had a port of their own, set by a parameter, and one kept the default. Its `bind` failed, and the run finished with 0 for 7. A unit whose debugger's port was switched off
also failed a run in which another model needed that number. Found by a tester (a model) of fixed ports. The fix of [347](347-an-optional-port-mattered.md) caused it, before any release.

**Cause.** A run's first unit locked its probe's optional ports before it was loaded. The watch took that lock for a bind, and answered `EADDRINUSE` itself.

**Fix.** An instance only waits until no other run has such a port, and locks it when it binds it. And outside a probe the watch makes up no error. Where another unit of the run has the lock and serves there,
the kernel answers. Where that unit does not serve within 2 s, the instance is ended and then counts as needing the port, so the run moves it or fails.

**Cost.** Two units of a run now fail, and say why, if each only checks one optional UDP port, or keeps an optional TCP port without listening (but see [477](477-a-port-that-was-kept-without-listening.md)). One of them used to be told that it was in use.

**Considered.** Letting the kernel answer at once. The second unit could then bind before the lock's holder, which would go on to ask the second unit's solver.

**Tests.** The first three in `tests/host/sandbox/test_ports_in_use.py`, and `test_not_even_an_instance_that_picks_by_chance_is_told_that_a_port_is_in_use` in `tests/fmi/sandbox/test_switchboard.py`.
