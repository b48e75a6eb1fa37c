# Tiny runs: how many a second, and how soon

A tiny run has two units of two suppliers, and ten steps. It is all fixed cost, so it shows what caps a cluster, and what an optimiser waits for.

## The problem

96 brokers finished no more such runs than 12, while the hosts' cores were half idle. A start held one of a core's 8 slots from its grant to its first inputs: two round trips, for about 10 ms of CPU. Second copies did too.
With 32 slots, 12 brokers made 1,900 a second on the fake clock, and 24 made no more. Nobody knew why.

## Three caps on a host

Three brokers and two one-core hosts shared three cores. The floor there is about 55 ms of CPU a run, or 55 runs a second. Each row has the changes above it, and was measured once for 8 s, with ten results checked.

| Runs a second, at a round trip of | 60 ms | 240 ms |
| --- | --- | --- |
| Before | 33 | 13 |
| A start counts only until its worker's first answer | 46 | 20 |
| As many grants are free as the host loaded in its last tick | 47 | 22 |
| "Enough copies" leaves room for the grants, and grows by one for each end | 46 | 49 |

Three turns each, old and new alternately, gave 32.0, 32.8 and 32.0 against 50.9, 47.0 and 49.8 at 60 ms. At 240 ms they gave 12.6, 12.4 and 12.9 against 50.8, 46.1 and 37.5. The cores are now 83 to 94% busy.

**The wrong guess** was that the slots were the only cap. A trace of each tick showed [enough copies](starts-and-shares.md#enough-copies) behind them. It allowed 8 more than the copies, but was compared with copies and grants, and it grew by 10% a tick.
That caution is for runs whose load shows late. Where copies end every second, too many cost little, so it now doubles in each run's lifetime until CPU is short.

| Not chosen | Why |
| --- | --- |
| 64 slots | It made 55 at 240 ms in an earlier trial. But 64 heavy models would then load at once on one core, ahead of a colleague's run. |
| Grants do not count | A granted start cannot be held back, so the whole queue would come at once. Not run. |
| Grants count for 0.1 s | It needs a timer finer than the tick, and a guess of what a start costs. Not run. |

## Many brokers

By [tiny_runs.py](experiments/tiny_runs.py), once each. CPU is free there, so the last column divides the runs by the time that the busiest broker's code took.

| Brokers; hosts | Runs that ended in each second | At one core a broker |
| --- | --- | --- |
| 24; 56, before | 522, 924, 724, 897 | |
| 24; 56 | 519, 1,365, 1,800, 2,169 | 2,200 |
| 12; 1,000 | 610, 2,841, 2,781, 2,220, 1,862 | 1,400 to 1,700 |
| 96; 1,000 | 2,692, 7,002, 9,385 | 3,600, and then 6,700 |

The last row is from just before the final form of "enough copies", and its rows were not checked. A simulated second took three minutes, so it was stopped there. With so many hosts the old code may do as well, which was not tried.

**The cap at 1,900** fits a master's own admission, of 8 runs a tick: 160 a second for each broker. It stays, as a real broker's core is full before that. 24 brokers did no better since their 56 hosts were still growing by 10% a tick.

Real brokers take 14 to 21 ms a run at 17 runs a second each. So 2,500 a second would fill about half of 96 cores, and 0.15 of each goes to [1,000 hosts' heartbeats](many-brokers.md). Hosts would need 100 cores.
About a third of a broker's samples are protocol code. The rest are wake-ups, writes to sockets and commits, which runs share when there are more of them. **No real cluster of that size has confirmed this.**

## What a run costs in CPU

[On 256 cores](where-the-time-goes.md#tiny-runs), 750 runs a second took 68 ms each of the brokers and 96 of the hosts. `python -m bench tiny` shows the same on one machine.

**A sampler that goes by the wall clock misled us.** It gave the audit log 22% of an agent, its queue 4% and the brokers' socket writes 17%, as it counts threads that wait for a core or the interpreter.
We then let `ITIMER_PROF` fire, and had `faulthandler` print the thread that it interrupted. That gave 13, 20 and 4%.

Each figure below is a share of about 2,500 samples, from one profile before and one after, on two crowded cores. So a point or two is noise, and a part that did not change gains share.

| Change | Part | Before | After |
| --- | --- | --- | --- |
| A place that no quota limits is checked when it comes and when it starts, and not at each review of the queue. A new offer or policy undoes that. | An agent's checks of policy | 14.5% | 5.8% |
| The kernel's count of memory kills is read once a second, and not for each copy | That reading | 3.3% | 0.1% |
| An ended copy's files wait 2 s for a successor, and not 0.25 s on average | A driver's laying out of files | 8.3% | 5.6% |
| That, and a folder that was removed is not walked again | An agent's removing of folders | 10.4% | 9.6% |

Together, on a quiet machine of 32 virtual AMD EPYC cores, 61f8f07b and af406eec in turn, by `python -m bench tiny --runs 12000 --seconds 15 --brokers 12 --hosts 5 --cores 2 --pin`. Seeds were 7201 to 7204, and eight or nine results of each turn were checked.

| Each turn | Before | After |
| --- | --- | --- |
| Runs a second | 209, 167, 172, 177 | 222, 205, 223, 229 |
| Agents, ms a run | 27.7, 29.4, 28.8, 27.5 | 23.7, 22.9, 22.8, 22.0 |
| Workers | 39.5, 41.8, 43.2, 40.7 | 41.0, 39.4, 40.4, 40.6 |
| Brokers | 28.7, 32.7, 31.8, 28.5 | 29.4, 27.9, 27.1, 25.3 |

So agents gained a fifth, and workers nothing that shows. Brokers did not change: much of their cost is for each second, so it falls for each run as the pace grows.
**At 90 ms a run, 256 full cores would make 2,800 a second.** 96 brokers cost more than twice as much a run as 12, so the target is still out of reach.
An earlier try was spoilt, as the machine's cores waited for their host for up to a third of the time: it gave 48 to 149 against 193 to 219.

| Left as it is | Share | Why |
| --- | --- | --- |
| The audit log | 13 to 15% of an agent | The largest part is the sync. Ends could share the next start's, but a kill or a power cut would then lose more of them. |
| The rest of a review | 15% of an agent | It adds up all granted places again, and takes them off. Keeping the sums would be a second way to count the same. |
| Two new folders for each copy | 9% of a driver | Most of it is ext4 passing over inodes that were freed lately. A copy could take over a whole runner's folder, for about 1 ms a run. |
| The guard's answers while a library loads | 11% of a driver | It is what makes a runner contained. |
| Commits | 16% of a broker | They are limited to 40 a second, so they too fall with the pace. |

No other part is large. A real gain needs fewer than four processes a run, or fewer than about 15 commands to each. Neither was tried.

### Eight starts a core are not the cap

We suspected them on 256 cores, where a two-core host started 18 working copies a second. In the layout above, such a host starts 44 under the same limit.

| At 250c4c86, twice each | Runs a second | Busy cores of 32 |
| --- | --- | --- |
| As it is | 229, 216 | 21.5, 20.4 |
| 64 starts a core | 228, 250 | 20.2, 22.7 |
| No limit by "enough copies" | 244, 254 | 22.4, 23.3 |

So either limit costs a tenth or so, with the hosts' cores three quarters full. Both stay, for what they [give a colleague](starts-and-shares.md). In the spoilt try, 64 starts made only 86 to 164.
**What held the 256 cores back is still not shown.** Their meters point at the brokers. The machine with the busiest one had eight on five cores, and was 89% full; that broker ran for 57% of the time and queued for 30%. Each round of admission waits for every broker's answer.

## A lone run

At 60 ms, with the median of 15 runs in each of three turns. All rows were checked.

| Seconds until it is | Before | Now | The change |
| --- | --- | --- | --- |
| Accepted | 0.11 to 0.13 | 0.08 to 0.09 | A new log's first master stands at once, with no trial vote |
| At row 0 | 0.45 to 0.46 | 0.40 to 0.41 | A master with room admits a run as it comes, and not at the next tick |
| Ended | 0.65 to 0.66 | 0.60 to 0.61 | |
| Read | 0.73 to 0.75 | 0.62 to 0.63 | The client's rest between two polls is spent at the broker, which answers at the end |

Polling every 20 ms gave 0.64 s, but took the brokers' CPU from 105 to 175 ms a run. It was dropped.

**The aim of 0.45 s is missed.** Eight round trips are left, which are 0.48 s:

| Round trips | For | What it would take |
| --- | --- | --- |
| 1 | Reserving | Starting before all places are granted. That passes the hosts' queue, so only hosts known to be idle could allow it. |
| 4 | Loading, one round of initial values, leaving initialisation, and step 1 | Each needs all groups' answers to the one before. |
| 3 | The second copies: reserving, starting, stepping | They could be reserved during the exchange, and get their inputs with their start. That would give about 0.49 s. |

## What it costs

- Hosts now fill their cores, so a colleague's tiny run behind such a batch took 1.2 and 1.7 s, against 1.0 (`python -m bench backlog`, once each, on hosts that claim more cores than they had).
- `campaign` gains nothing where CPU binds: 200 runs of 100 steps on three cores took 45.8 s before and 46.2 s now, with 478 and 560 processes. A colleague's run took 2.5 s behind both.
