# 471: a connection outlived its port's lock

**How it showed.** A model listens, accepts one peer, and closes its listener. Beside it, another run's `bind` got `EADDRINUSE` from the kernel, and that run finished with 0 for 7.
Found by a tester (a model) of fixed ports. The fixes of [462](462-one-port-for-a-moment.md) and [463](463-a-passing-port-stays-locked.md) caused it, before any release.

**Cause.** Both followed only the socket that was bound. An accepted one is another.

**Fix.** Both were taken out. A port that a probe needs is locked for life, and any other until it is vacant.

**Cost.** 462 and 463 are open again. Neither gives a wrong row.

**Not covered,** by reading. A connection in `TIME_WAIT` that an ended instance leaves makes a `bind` without `SO_REUSEADDR` fail, as it does for two plain loops in a row.

**Tests.** `test_a_run_waits_for_a_port_that_only_an_accepted_connection_has` in `tests/host/sandbox/test_ports_in_use.py`, and `test_but_not_one_that_an_accepted_connection_still_has` in `tests/fmi/sandbox/test_switchboard.py`.
