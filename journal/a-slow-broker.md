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

**Not built.** A broker that is slow only towards its peers is not noticed, as no step waits for those.
