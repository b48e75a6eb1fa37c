# 821: a model can miss a server unnoticed

**Open.** [Namespaces](../own-namespaces.md) brought it in. Shown on a fleet, where both models finished with 0 in place of 2.

**How it shows.** A model has a solver of its own, and calls a licence server on `localhost` that is not listed. Or its licence manager is listed, but not the vendor daemon
on the same machine. If it then goes on with other results, nothing is said. A server at a socket file or an abstract socket is not counted either.

**Cause.** The network's counters name no port, so one call that is answered excuses all that were refused.

| Considered, and not built | Why not |
| --- | --- |
| Counting every refused call | A model that waits for its own solver would be refused, or would fail only on a busy host. |
| Capturing refusals on the loopback interface, and excusing only the ports that answer later | It would close this for TCP and UDP, and could name the line to add. Answers would have to be followed too, at a cost that was not measured. |

**Test.** `test_a_missed_server_is_noticed_beside_one_that_answers` in `tests/host/sandbox/test_fixed_ports.py`, expected to fail.
