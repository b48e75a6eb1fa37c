# Seats across hosts

**Problem.** `seats` counted one host, so an owner with four floating licences and five hosts got twenty instances.
Hosts cannot reach each other, and masters share no view. The options were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| Divide the seats among the hosts | Four seats leave the fifth host none, and a loop of three units fits nowhere. A dead host takes its share along. |
| Leases in the vault | By default each host has a vault of its own. A vault that is down would stop admission, which today it cannot. |
| Leases in the directory | Exact, but it puts one leader and an fsync into every start and recovery. |
| Each master checks the hosts' reports before it starts a run | Two masters can both see the last seat free. |
| A host announces the seat, and uses it once every broker in reach has answered with the others' | Chosen. Of two hosts that race, any broker that both reach tells at least one. It adds a round trip or two to a start, and nothing for a supplier without limits. |

Asking a majority of brokers was the first idea. But brokers are processes, and one machine may hold most of them. Two
hosts that share no broker are each dead to the other's brokers anyway.

Safety does not depend on order: a test lets the brokers grant every claim, and the limit holds. Order comes from the
brokers, which sort all hosts' waiting claims by rank. Relaying the claims to every host would have cost brokers × hosts
messages for each change.

Three cases needed rules of their own:

| Case | Rule |
| --- | --- |
| After a supplier's outage, the first host back would find all seats free. | A broker answers only a host that has been in reach for 2.5 s. |
| A waiting run would take a dead host's seat before that host's run is rebuilt. | Recoveries may have it after 3 s, and waiting runs after 15 s. |
| A run that needs more than a lowered limit would block the queue for ever. | The order passes over it. |

The whole-system simulator passed 700 seeds with six seats for each supplier. It checks results and progress there, but
not the count, which `tests/master/test_seats.py` and a test on a fleet do.

## Packing

With `host_seats`, a run can fit in total and in no packing. Submission searches depth first, largest group first, and
tries only one of several hosts that are alike. It refuses only when the search is complete, within 2,000 tries.
