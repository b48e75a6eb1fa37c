# 821: a model could miss a server unnoticed

**Closed in 0.7.0** for what a probe calls; see [servers](../open-models.md#servers-821). The rest of it is bug 4025. This file describes 0.6.0.

**Fixed in part.** [Namespaces](../own-namespaces.md) brought it in. Shown on a fleet, where both models finished with 0 in place of 2.

**How it showed.** A model called a server that was not listed, and went on with other results. Nothing was said if that was at a Unix socket, by UDP once another datagram had arrived,
or by TCP after some 250 refused calls to its own solver.

**Cause.** We inferred a miss from what came of the calls: first from counters, then from captured refusals that no answer excused. Each source had gaps, and Unix sockets leave no trace at all.

**The rule.** An instance may name to the kernel only what `forward` and `shared_paths` list. It may serve, and call what it has bound, only once its owner has written `network`. Whether a call is answered plays no part.
A seccomp filter stops `connect`, `bind`, `listen` and sends that may have an address. A thread of the instance notes the address and lets the call go on. Python judges the notes before any rows leave.
Port 0 is nobody's. The look of the system's libraries at nscd, sssd, systemd, `/dev/log` and uuidd does not count; we had not expected the last, which every PythonFMU model makes. An address that cannot be read, as in a 32-bit program, does.

| Option | Why not |
| --- | --- |
| Trusting any model that has `network` | The first version. A model with a solver of its own must have that line, and then missed its vendor daemon unnoticed. |
| Killing at `socket()`, with no thread | `getpwuid` opens a Unix socket, so `bash` would be refused. A killed child is also silent. |
| Judging imports | A program or a Python model can do anything, and many runtimes import `socket` for a debug server that is never used. |
| A watching process | A fork costs 10 ms, and under Yama only an ancestor may read a process's memory. |

**What it costs.** A model with its own solver on a socket needs `network = "own"`. With that line and no `forward` there is no filter.
For the others, as in [343](343-a-timer-interrupted-a-watched-call.md), a signal whose handler lacks `SA_RESTART` can interrupt a stopped call, as it could on a real network. Root no longer needs `CAP_NET_RAW`.

**What is assumed.** `network = "own"` without `forward` is its owner's word that it needs no server. With `network`, an address that cannot be read is taken on trust,
and so is a local port above 32767 once the instance has bound one by chance.

**Tests.** `test_each_use_of_a_socket_that_is_not_declared_is_named` and `test_a_missed_server_is_named_beside_one_that_answers` in `tests/host/sandbox/test_fixed_ports.py`.

**Open.** With `network = "own"` and no `forward`, a model that calls a server on the host finishes with 0 in place of 1, and nothing is said.
`test_a_model_with_its_own_network_does_not_finish_without_its_server` is expected to fail. Watching those models too was tried, and mends that test, but three others in `test_fixed_ports.py` then fail.
One sound model with a solver of its own was no longer offered, and the one that tests for interrupted calls gave other rows. A model that only tries an optional server also lost its way to say so.
What is left to try is a separate value for "needs no server", once a watched call cannot be interrupted.
