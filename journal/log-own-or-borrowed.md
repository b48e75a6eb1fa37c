# Why Convoy has a log of its own, and how it survives an old disk

## The problem

A saved step must survive a replica that returns with an empty or an old disk. Before any product code, 400
writers made 64 kB appends to three replicas with fsync on (one-off measurements on a shared 32-core machine):

| | MB/s | Empty disk | Old disk |
| --- | --- | --- | --- |
| etcd 3.5, whose advised limit of 8 GiB is less than a night | 134 | lost the write | lost the write |
| NATS JetStream 2.15 | 211 | kept it | lost the write |
| A plain quorum log in Python | 186 | lost the write | lost the write |
| The same, merging from both peers at start | | kept it | kept it |

PySyncObj never calls fsync. Without group commit, the plain log fell to 50 MB/s with 10 kB appends. So the log
is our own, with group commit and a merge at start. The merge has a price: of three replicas, one dead and one
restarted is a stall. The witness and five replicas are the ways round that.

A review of the first design found five ways to lose a write. Each is a script in
`tests/log/test_lost_writes.py`. Four were also run once with the matching defence switched off, and failed.

## Choices

These were weighed by argument, and then tried in the simulator; the losing options were not built.

**The merge copies no records.** The design said to merge promises and entries. Copying entries means a second
replication protocol, and a start that takes as long as a refill. A broker takes only a *floor* for each log,
the best position among its peers, and its vote is sure only for candidates at or above it. The master refills
it as it would any slow replica.

**A unanimous vote ignores floors.** A floor may be an unsaved tail that only one peer had. If that peer then
loses its disk, nobody can reach the floor, although nothing saved is lost. When every member votes, there is no
better log to wait for. Positions known to be *saved* are kept apart, and only an override sets them aside.

**Recovery is per member set.** One flag for the broker would let one dead broker in twelve stop a restarted one
altogether. A lazy merge for each log could not tell a new log from a forgotten one, so no log could be founded
with a member down. A broker merges from whole peers, and works out from that which sets it may serve. The cost
is a summary of every shared log: 0.09 s of CPU for each answer about 20,000 logs.

**An answer counts only if its sender knew every life that we know.** Otherwise, with five replicas, a record
can move from a peer not yet asked to one already asked, and the merge misses it.

**Members change by joint majority.** Adding or removing one member at a time is safe for Raft, but not with a
merge. Going from four members to three, a broker that merges from two of the old four can miss a record that it
and one other saved under the new three. With a record saved by a majority of both sets, any merge under the old
set finds the change. It also swaps a dead member in one step.

## What the simulator found

| Seeds run | Found |
| --- | --- |
| 200 | A wish for new members was forgotten before a resting log had woken. |
| 1,200 | A replica told new members to retire, pairing its old members with a position learnt in a merge. |
| 8,000 | After an override, the emptied founders of a log that had moved elected an empty master: a lost record. An override now gives up saved records only if every survivor that was ever a member agrees. |
| 100,100 | No safety failure. In three, a replica went on trusting a master that sent no news to peers it took for dead. |
| 56,000, after that fix | Nothing. |
| 100,000 from seed 5,000,000, at c97714f | No safety failure. In one, an override did not end a stall: a joining broker had the best log, and could not stand. |
| The same, at 8c1959a, after that fix | Nothing. |

Seeds out of 300 in which a planted bug broke safety: no fsync 296, acknowledging before the fsync 297, voting for
any log 144, no fencing 24, no merge at start 22, a witness that passes any disk 12.

One hole was found while writing the fake disk. A process killed between a write and its fsync finds that write
at its next start, and could acknowledge it unsynced. Every start now begins with a commit.
