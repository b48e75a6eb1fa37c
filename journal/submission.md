# Accepting a batch

## The problem

A batch is hundreds of runs, each with a log of its own on its own three brokers. It must be accepted whole
or not at all, and once only, though any broker may die in the middle and the client sends the same request
to a second broker when the first goes quiet. Accepting it must not hold up the runs that are under way.

## Where the commit is

One directory entry commits the batch. The question was what it holds. Sizes are for the 400 scenarios of
`convoy example night`, seed 1, which have no input tables:

| Option | Bytes in the directory | |
| --- | --- | --- |
| Commit first, with the plans; masters copy them into the run logs | 4,789,362; 145,838 under zstd | Not built |
| **Save each plan in its run's log first; commit names and members** | 10,649 | |

The first has no orphans and one step fewer. But every broker keeps the whole directory for good, and a sweep
with its own drive cycle in each case would put all those tables there. With the second, 365 nights take
4.1 MB of a broker's memory, as entries stay packed until they are needed. The entry has each run's name,
steps and models, so that a broker can say which run is stalled when it can reach none of its replicas.

The price is orphans: logs of a try that never committed. They never run and no customer sees them. After two
minutes a holder proposes `Abandoned`. The directory's order settles that against a late commit, so no
timeout has to be right for it to be safe.

## Ids

Deriving the batch's id from the client's key looked like free idempotence. It is unsafe: two brokers that
disagree on who is alive would found the same log with different members, and each set could elect a master.
So every try has a random id, the first commit for a key wins, and the loser's logs are deleted. A digest of
the scenarios catches a key that is used again for something else.

A broker catches up with the directory before it resolves anything. Otherwise a retry could be refused for
lack of the very disk space that its first try had been promised.

## Not holding up the loop

Resolving is Python on the broker's one thread. A thread would share the interpreter lock, and would make
simulations unrepeatable. So long work is written as coroutines on a small scheduler without a clock
(`broker/tasks.py`), and yields between slices. `bench/submission.py`, three alternating runs each, on 32
idle cores:

| Scenarios a slice | Submit 400 | Longest hold-up | Submit 4,000 | Longest hold-up |
| --- | --- | --- | --- | --- |
| 400 | 0.65 to 0.96 s | 293 to 430 ms | 5.3 to 11.3 s | 0.93 to 1.23 s |
| **16** | 0.52 to 0.86 s | 49 to 82 ms | 4.5 to 7.4 s | 0.25 to 0.38 s |

Peers give a silent broker 1.5 s, so large slices come close to causing failovers.

## Wrong guesses

- To avoid pauses, I first made full garbage collections all but impossible. A run's objects form cycles, so
  ended runs were never freed: a broker reached 977 MB after six batches of 4,000. A full collection takes
  0.22 s with 1,333 runs, and 0.51 s when they are all garbage. Now one is due when an eighth of the runs have
  gone, within 1% of the time (`broker/garbage.py`). The same broker ends at 500 to 570 MB.
- The disk check read the brokers' promises from their last heartbeats, so a second batch right after the
  first was accepted into the same space. Heartbeats now say how many batches they count. Two submissions that
  truly overlap can still overcommit.
- I took the directory to be append-only for ever. An override can undo its newest entries, and a broker that
  had applied them went on with a directory of its own. A test found it; such a broker now reads it again.
