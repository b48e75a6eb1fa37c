# A slow broker gives way

**The problem.** A broker that was stopped 90% of the time, or whose traffic was held up, still answered within every limit. It kept its runs at a fraction of their pace, took its share of new ones, and said `up`.

**The rule.** Hosts echo every heartbeat, so each broker knows how long each supplier waits for it. Once a second it asks four peers for theirs. It is slow if, five times in a row, most suppliers'
median wait for it exceeds most of those peers' by 15 ms, a quarter of their best round trip, and three times what they add to that. The last term grows when all are busy.
Against other sites the 15 ms are 150, as those may simply be nearer. A slow broker hands over all that it leads, and is unfit for new runs for 20 s, or twice as long after each relapse.

| Option | Why not |
| --- | --- |
| Its own tick's lateness, which the balancer already had | It does not see held traffic, and is capped at a pause. |
| A fixed limit on the delay | On a busy night all would pass it together. |
| The mean of the round trips | One pause of 2 s would count for 6 s. |
| The figures in every heartbeat | Heartbeats are abridged to what changes, and these always do. |
| Counting a broker that its own runs keep busy | They would slow their next master too, and go round. So one that uses half a core is never slow. |

**Figures.** `python -m bench slow`: six rings of 16 suppliers at 60 ms without scouts, on three cores of a machine with a load of 70 to 260. The pace is that of the victim's slowest run from 15 s into the fault. Every row was checked.

| Held for 90% of the time | With the rule off, once | With it, twice | Named after |
| --- | --- | --- | --- |
| One broker's processes | 35% | 99% and 102% | 9.9 and 9.5 s |
| One broker's traffic | 20% | 100% and 100% | 8.7 and 9.0 s |
| Every broker's processes | | 32%, once | None was named |

**A wrong guess.** We took the peers' figures for fresh. Links that no run needs rest, so an idle peer would vouch for hosts that have since become busy. A broker that suspects itself now has its peers watch them.

## A slow disk

Hosts do not feel a slow disk, so that rule missed it. With one broker's fsyncs at 1 s, a submission waited for it wherever it was the directory's master, the new run's master, or the broker that the client had picked.

A broker now also gives way if the median of its last five commits takes 0.4 s, and four times the longest of those of most brokers. Holding its median against their longest keeps disks that all slow down together from singling out the first to notice.
A slow broker of either kind turns a request away if the client says that it has a choice. The client asks it again if no other answers, so it still serves whoever reaches it alone.

Seconds until a submission of 1 or 30 tiny runs was accepted, by a new client each time. Each of three brokers in turn had the slow disk, for seven submissions, in three fleets of each version by turns. One result of each was checked.

| | Before: median, worst | After |
| --- | --- | --- |
| No fault | 0.18, 0.54 | 0.21, 0.53 |
| The first submission after the disk slowed | 2.1, 6.2 | **3.1, 7.2** |
| Every later one | 5.8, 14.9 | 0.14, 0.98 |

Those brokers were idle, and a disk shows that it is slow only once it has been written to. So the first submission pays for finding out. Writing just to measure would end that, but an idle broker would never leave its disk alone.

**Not built.** A broker that is slow only towards its peers is not noticed, as no step waits for those.
