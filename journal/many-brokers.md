# Many brokers

## The problem

Eight times the brokers finished [only 1.9 times the runs](figures/at-full-size.md#96-brokers), for an aim of 6.5. A tiny run cost 12 brokers 25 ms, and 96 brokers 84 ms. With 1,008 hosts it cost 66 and 140 ms.

## How it was counted

`PYTHONPATH=tests python -m support.counted BROKERS HOSTS` runs real brokers in three sites on a fake clock, with two suppliers. Each broker finishes about 10 runs a second, of 2 units and 3 steps.
It counts for 2 s, heartbeats included. Lines are those of `broker`, `log` and `master` that Python ran. They leave out sockets, decoding and SQLite, and the spacing of commits, which is in the shell.

| Brokers; hosts | Thousands of lines a run, at `7361b0ec` and `c509857b` | Messages between brokers | Their kB | Commits |
| --- | --- | --- | --- | --- |
| 12; 24 | 63, 59 | 53, 58 | 18, 15 | 14, 16 |
| 48; 24 | 115, 63 | 99, 62 | 66, 19 | 16, 14 |
| 96; 24 | 200, 74 | 152, 84 | 211, 18 | 18, 18 |
| 12; 144 | 97, 61 | 53, 58 | 21, 16 | 14, 16 |

The old lines grew 3.2 times from 12 brokers to 96, and the CPU on real machines 3.4 times. They now grow 1.3 times. Most of that should be heartbeats and the directory's entries, which cost by the second and not by the run.
`tests/broker/admission/test_many_brokers.py` holds this for 12 and 24 brokers.

## What grew with the brokers

With 48 brokers. Each row has the changes above it too.

| Cause | Change | Thousands of lines | kB |
| --- | --- | --- | --- |
| | None | 115 | 66 |
| Envelopes and beats name the directory's length. So after each entry, every link sent all brokers' lives, claims and addresses again | The brief forms carry that field | 102 | 22 |
| Each flush looked at every peer | Between ticks, it looks at those that were heard or needed | 74 | 22 |
| Any three brokers could share a log, so no link rested, and each placing ranked all brokers | **Teams:** from 24 brokers on, a new log's replicas come from one part of about 12 | 73 | 22 |
| Every broker was asked about every unopened run, searched its store for it, and looked it up once it was opened | Only its own brokers do. All are still asked by turns. Runs that were admitted together catch up with the directory once | 64 | 19 |

Teams gain little in lines. They cut the messages from 91 to 66, and a placing among 96 brokers from 152 to 32 µs, on the one broker that places all runs.
A run leaves its team if that would give it fewer replicas, machines or live brokers, no room, or no [near master](near-masters.md).

Two more changes spare the directory's master, and were not measured. From 10 brokers on, it gives no receipts at once for an entry that only admits runs: while runs wait, every broker gives them each second.
From 64 on, it gets no new runs.

## What grew with the hosts

Each copy's placing weighed every host of its supplier. With over 16, a first try now weighs 8 that are drawn by lot, unless most of those lack room. That is nearly all of the last row's gain above.
Recoveries, moves and the dealing of a small batch still weigh all.

**A busy broker still hears every host of its runs' suppliers twice a second.** From the old table, that is about 0.15 cores with 1,008 hosts. Links without a copy could rest. But moves would then go by loads that are 5 s old,
one bad sample would mark a host as slow, and a new master would learn later of a dead host. That was not built.

## A tiny run's CPU

A commit, and the frames that wait for it, cost about the same for one run as for many. After 20 in quick succession, commits are now 25 ms apart.
Three brokers and their hosts had four cores of a machine with a load of 90 to 460, so these figures are rough. Old and new took turns.

| Brokers' ms a run | Before | Now |
| --- | --- | --- |
| `python -m bench backlog --runs 10000 --seconds 20`, three times two spans | 28.6, 29.4; 27.8, 19.6; 23.6, 26.6 | 20.7, 19.2; 19.8, 21.9; 17.9, 18.1 |
| The same runs, with all brokers on one core | 23.7, 21.5, 20.7 | 17.0, 18.1, 17.4 |
| Commits a run there | 7.8 to 9.1 | 2.5 to 2.7 |

The aim of 15 is missed. A gap of 50 ms halved the commits again and gained nothing: 16.8 ms against 16.1. What is left is flat: 77 messages of the log, and about 45 to and from hosts.
With 24 brokers and hosts for only 8 runs a second, old and new both used 1.9 cores, as each of the directory's entries costs every broker two commits.

## An exchange

In lockstep at 8 steps a second, a run's five ticks a second cost more than its steps. A broker with 32 runs or more now reviews a run's copies, and its resting scouts, only at every third tick, while all its copies work.
Rows are fed and saved as often as before. That saves 13% of the lines, for 120 rings of two groups. One timed pair gave 0.53 and 0.37 ms a step, but the old code had given 0.35 under a lighter load.
Nothing was changed for a scouted exchange.

## Idle brokers

A broker that only follows the directory no longer needs its members' heartbeats at the full rate. It needs the master from the moment that it asks something, and its doubt begins a second earlier, which makes up for the rest.
Pins are compared for each supplier and not each host, and delays are taken from 12 hosts of each.

`python -m bench idle --brokers 30` gave a member with 1,000 hosts 0.066 and 0.081 cores before, and 0.058 to 0.059 now. The others went from 0.039 and 0.047 to 0.036. That is one run each, the first under twice the load.

## Cost

- Behind a large batch, a colleague's tiny run took 0.88 to 1.17 s, against 0.7 alone. Before, its best three were 0.87 to 0.96 s, and its worst 3.5.
- A dead master's runs spread over 8 brokers or so, as in a cluster of 12, and not over all.
- Among 10 brokers or more, a host's proof of an admission comes up to a second later, like that of a row.
- A request to a follower may wait 0.8 s for a master of the directory that fell silent just before.

## Wrong guesses

- We suspected that each entry is applied by all 96. That is about 1% of a run's cost. The entries were dear for what they did to the heartbeats.
- Claims were thought to travel too often by design. They were only swept along.
- `Placer._choose` was a quarter of one broker's time, and too little of the whole to show.

## Not tried

Nearly half of the log's messages only tell a replica what is saved. They could wait for the next record. But that knowledge is what shows a master that has lost a record, so it still goes at once.
