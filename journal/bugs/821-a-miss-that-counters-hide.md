# 821: a model could miss a server unnoticed

**Fixed before 0.6.0.** [Namespaces](../own-namespaces.md) brought it in. Shown on a fleet, where both models finished with 0 in place of 2.

**How it showed.** A model called a server that was not listed, and went on with other results. Nothing was said if that was at a Unix socket, by UDP once another datagram had arrived,
or by TCP after some 250 refused calls to its own solver.

**Cause.** We inferred a miss from what came of the calls: first from counters, then from captured refusals that no answer excused. Each source had gaps, and Unix sockets leave no trace at all.

**The rule.** Until its owner has written `network`, an instance may name to the kernel only what `forward` and `shared_paths` list, and may not serve. Whether a call is answered plays no part.
A seccomp filter stops `connect`, `bind`, `listen` and sends that may have an address. A thread of the instance notes the address and lets the call go on. Python judges the notes before any rows leave.
Port 0 is nobody's. The look of the system's libraries at nscd, sssd, systemd, `/dev/log` and uuidd does not count; we had not expected the last, which every PythonFMU model makes. An address that cannot be read, as in a 32-bit program, does.

| Option | Why not |
| --- | --- |
| Excusing calls to what the instance binds | It would again depend on who is first, the model or its solver. A model would pass its probe and fail on a busy night. |
| Killing at `socket()`, with no thread | `getpwuid` opens a Unix socket, so `bash` would be refused. A killed child is also silent. |
| Judging imports | A program or a Python model can do anything, and many runtimes import `socket` for a debug server that is never used. |
| A watching process | A fork costs 10 ms, and under Yama only an ancestor may read a process's memory. |

**What it costs.** A model with its own solver on a socket needs `network = "own"`. Declared models have no filter, so [343](343-a-timer-interrupted-a-watched-call.md) cannot return for them.
For the others, a signal whose handler lacks `SA_RESTART` can interrupt a stopped call, as it could on a real network. Root no longer needs `CAP_NET_RAW`.

**What is assumed.** `network` is its owner's word that the lists are complete. The error names every address seen, so that the owner can tell.

**Tests.** `test_each_use_of_a_socket_that_is_not_declared_is_named` and `test_a_missed_server_is_named_beside_one_that_answers` in `tests/host/sandbox/test_fixed_ports.py`.
