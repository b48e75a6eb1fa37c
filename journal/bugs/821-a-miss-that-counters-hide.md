# 821: a model can miss a server unnoticed

**Open in part.** [Namespaces](../own-namespaces.md) brought it in. Shown on a fleet, where both models finished with 0 in place of 2.

**How it showed.** A model has a solver of its own, and calls a licence server on `localhost` that is not listed. Or its licence manager is listed, but not the vendor daemon
on the same machine. If it then went on with other results, nothing was said.

**Cause.** The network's counters name no port, so one call that was answered excused all that were refused.

**Fix, for TCP.** An address that refused a call is excused only by an answer of its own, and the error names it in the line to add. An earlier answer counts too, as a model may check that its solver has ended.
`127.0.0.1`, `::1` and the machine's addresses count as one. Raw sockets in the instance's network queue only refusals and answers, and are read with the counters.

**What it costs.** For an ordinary user on a busy machine, in one measurement of the queues alone: four descriptors and 0.3 ms an instance, 11 µs a slice of rows, and 0.8 ms if a queue is full.
A unit in a child process is also asked once a slice. Root now needs `CAP_NET_RAW` for namespaces. A model that calls a port only to see that it is vacant, and never uses it, needs `network = "own"`.

**What remains.**

- A server at a socket file or an abstract socket.
- A server by UDP, once any other datagram has arrived. A solver that only receives gives no answer to wait for.
- A queue held 256 refusals. If a model polls more often than that within a slice, a miss that follows in that slice is lost. Lost answers are made up for by the kernel's table of ports in use.

| Considered, and not built | Why not |
| --- | --- |
| Counting every refused call, or taking a full queue for a miss | A model that waits for its own solver would be refused, or would fail only on a busy host. |
| A process for each instance that empties the queues | It would narrow the third gap, but the forwarder shows that it costs 10 ms an instance. |

**Tests.** `test_a_missed_server_is_named_beside_one_that_answers` and `test_a_solver_that_answers_excuses_only_the_calls_to_itself` in `tests/host/sandbox/test_fixed_ports.py`.
Three cases of the second are expected to fail.
