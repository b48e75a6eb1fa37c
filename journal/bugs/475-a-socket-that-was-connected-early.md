# 475: a UDP socket that was connected early reaches another run's solver

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Each instance has its own network, and no call is watched.
`tests/host/sandbox/test_fixed_ports.py` replaces the tests named below. The rest describes 0.5.0.

It is part of what remains of [241](241-fixed-ports.md).

**How it shows.** A model connects a UDP socket to a free port. Later than any probe goes, it asks by `send`, and starts its solver if nobody answers. Of two runs, one saved the other's values,
and its second computation then failed it. Found by a tester (a model) of fixed ports.

**Cause.** A `connect` to a free port takes no lock, and `send` is not seen.

**Tried.** At a UDP `bind`, looking in `/proc/net/udp` for a socket of another instance that is connected to that port, and ending the binder if there is one. On a fleet, both runs above then had their own values.
But a model that only listens stalled for as long as another run kept such a socket, which it never used: it was ended 9 times in 20 s. Nor does that table tell whose run a socket is, so two units of one run would stall for good.
That trades a failed run for stalls of sound ones, and was not kept.

**Considered, and not built.** Locking the port at the `connect`. Every model that sends to a viewer which is not running would then run one at a time, and two in one run would fail.
A lock that diallers share would be a further kind, which each `bind` must look for.

**Test.** `test_a_socket_that_was_connected_early_reaches_no_later_solver` in `tests/fmi/sandbox/test_switchboard.py`, expected to fail.
