# 15: a model noticed its scouts

**How it showed.** A model that waits for a helper of its own reaped a scout instead, and 1,251 of 1,501 rows were wrong. Another's
`pthread_atfork` handler ran in the real worker. A third took a scout's SIGCHLD for its solver's death, and failed the run.
Found by the directed tests of 0.4.0.

**Cause.** A scout was made by `fork`.

**Fix.** It is made by `clone` with no exit signal, which runs no handler and which `wait` overlooks. The worker also waits until the
copy has closed the files that it inherited. Until then a lock that the model had given up was still held, by a process at niceness 19.
The holder of leases, a child too, went with [the hard links](013-hard-links.md).

**Cost.** That wait, for each new scout. A model that waits with `__WALL`, or lists its children in `/proc`, still finds one.

**Tests.** `tests/fmi/sandbox/test_copies.py`, `tests/host/workers/test_copies_fleet.py`.
