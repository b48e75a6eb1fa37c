# 475: a UDP socket that was connected early reaches another run's solver

**Open.** It is part of what remains of [241](241-fixed-ports.md).

**How it shows.** A model connects a UDP socket to a free port. Later than any probe goes, it asks by `send`, and starts its solver if nobody answers. Of two runs, one saved the other's values,
and its second computation then failed it. Found by a tester (a model) of fixed ports.

**Cause.** A `connect` to a free port takes no lock, and `send` is not seen.

**Considered, and not built.** Locking the port at the `connect`. Every model that sends to a viewer which is not running would then run one at a time, and two in one run would fail.
A lock that diallers share would be a further kind, which each `bind` must look for.

**Test.** `test_a_socket_that_was_connected_early_reaches_no_later_solver` in `tests/fmi/test_switchboard.py`, expected to fail.
