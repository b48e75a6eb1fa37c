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

Three cases needed rules of their own, of which the second has [since been replaced](#one-record):

| Case | Rule |
| --- | --- |
| After a supplier's outage, the first host back would find all seats free. | A broker answers only a host that has been in reach for 2.5 s. |
| A waiting run would take a dead host's seat before that host's run is rebuilt. | Recoveries may have it after 3 s, and waiting runs after 15 s. |
| A run that needs more than a lowered limit would block the queue for ever. | The order passes over it. |

The whole-system simulator passed 700 seeds with six seats for each supplier. It checks results and progress there, but
not the count, which `tests/master/test_seats.py` and a test on a fleet do.

## One record

That counted instances, so a seat was free whenever its instance was gone. Each failure was then a race between the recovery and the queue, and each race got a timer: 15 s for a silent host, 3 s after a restart,
5.5 s after an outage, 8 s after a cut or a kill, 15 s for a second copy without a master, and a reservation that never started. Bugs 525, 567, 601, 651 and 654 were their gaps.

Now the directory records each run's seats, of all its suppliers together (`master/placement/seat_owners.py`). A run asks for no place before that, and stays in the record until it ends.
The hosts' count is kept as it was. It enforces the limit, and lets probes in first.

| Option | Verdict |
| --- | --- |
| In the run's own log | Two masters could both take the last seat. |
| Hosts keep a seat for its run | A restart or an empty disk forgets it, and a dead host can hand nothing on. |
| In the directory, with each seat's host | Exact for `host_seats`, but a recovery would wait for the directory. |
| In the directory, as counts | Chosen. The first table rejected this for its fsync in every recovery, which is wrong once the run and not the instance owns the seat. |

- `host_seats` count as one pool, of the hosts that would take the unit now. So a dead host's run is served before any new one.
- A run that has places but no entry is given one, whatever the limit. That covers a new limit, the upgrade and an accepted loss, with no migration.
- Who waits is not saved. Each broker repeats it twice a second, and a new master of the directory listens for a second before it grants anything.

**What failed.** A run that had not started gave its seats up whenever an earlier run waited for one of those models. But an earlier run that waits for another supplier lacks that model only while the later one holds it,
so the two went round for ever. The directory's master now asks whether the later run would still get its seats if it had none.

**Cost.** A run with seats cannot start while the directory has no master, and adds up to two entries to it. One whose log has no majority keeps its seats.
The pool does not know where its free seats are. By reasoning, and not shown: a run that owns seats and has yet to be placed can take part of a host that a lost loop of several instances needs whole. That loop then waits for a run's end.

## Packing

With `host_seats`, a run can fit in total and in no packing. Submission searches depth first, largest group first, and
tries only one of several hosts that are alike. It refuses only when the search is complete, within 2,000 tries.

## The rules in full

Runs for which there is no seat wait as `queued`. A run takes the seats of all its suppliers at once. Its second computation
waits for the last row, and takes over the first one's seats. A seat is free once its instance's process has ended, which may take 5 s.

- A run that needs more than the limit, or fits your `host_seats` and memory in no packing, is refused at submission.
- A run owns its seats through any failure. If it is stalled while others have waited 60 s for them (5 s before its first step), it ends its instances, and is next in line.
- A silent host's units are rebuilt on their seats. If it was only cut off, its idle instances are over the limit until it is back.
- Runs beyond a lowered limit keep their seats, unless one loop alone needs more, but get no further one.
- A move needs a second seat, or the unit stays. Scouts take none.
- A host's probe takes the next free seat, ahead of waiting runs. So a new file is not on offer while runs hold every seat, and the log says so.
  `host check` and `qualify` ask no broker, and take none.

Brokers pass on the hosts' counts, so one that has been broken into could give each host the whole limit.
