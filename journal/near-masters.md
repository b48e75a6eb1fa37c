# Masters near their suppliers

**The problem.** Every exchange of a loop passes its master. Masters were chosen by their number of runs alone, so with three sites two runs in three paid the way between sites on every round trip.

**The rule.** Brokers already time every host's heartbeats. One that has a site now puts its least round trip to each supplier into its own heartbeat, renewed once a second.
A plan gives each supplier in a loop the shortest lag of its inputs from that loop. A site's cost is the largest round trip divided by its lag, and sites within 10% of the least cost are near.
A new run goes to the near broker with the fewest runs, unless its steps wait 12 ms for CPU, or it leads 8 more than twice the runs of the emptiest broker.
With three equal sites, one then leads about half of a large batch. Each is [sized for that](../docs/sites.md) anyway, as two must carry the whole load.

The other options were weighed by reasoning.

| Option | Why not |
| --- | --- |
| Hand running runs to the nearest site | A hand-over pauses its run, and would fight the balancer. A choice that is made once cannot flap. |
| No cap, and leave overload to the balancer | It acts only after the lag has come, and the loss of that site would pause every run. |
| Each broker's own round trips | A busy broker would look far, and a site's runs would follow the noise. Queues only add, so a site's least is its distance. |
| The mean round trip of the slowest cycle | That is exact in lockstep. But a round of scouts waits for its furthest member, and the largest needs no search for cycles. |

**What it does not do.** A large batch whose suppliers are all at one site still has half its runs elsewhere, so its last run gains nothing.
A takeover ignores distance. So does the evening out that follows a broker's coming or going, for 20 s or more.

## On fleets

A tester (a model) who wrote none of it ran loops of two suppliers, 20 ms from their site, once each and mostly without scouts. All 138,707 rows of 107 runs were `convoy reference`'s bytes.

| Fleet | What was seen |
| --- | --- |
| 3 brokers, 60 ms between sites, suppliers at two of them | Each of 12 runs was led at its own suppliers' site, and with two loops at that of the shorter lag. A batch of 24 went 16, 4 and 4, and the near runs were 3.5 times as fast. |
| The same, with the near site killed, started, cut off and healed | All ran under other masters when looked at, 4 s after the kill. New runs were accepted meanwhile, and went to that site again 9 s after its start. |
| 6 brokers, 200 ms between sites | Of 40 runs, each near broker led 14 and each other 3. The runs of the killed site went on. |

The manual said "about twice as many", which holds only for large batches. On a third fleet, neither of two sites that were 200 ms further was named slow in a minute of load.
By [that rule](a-slow-broker.md), one that is over 150 ms further than all others is. That fleet's four far runs kept a tenth of the near ones' pace, also once the near broker was idle, and were not waited for. Batches over 512 runs were not tried.

## Figures

`python -m bench near` at `2c332a59`: three brokers in three sites 40 ms apart, and all suppliers at one. It took turns with the same commit with no site counted as far, on a machine that ran only benchmarks, with seeds 185021 to 185023. Every result equalled the reference.

| The batch, s | By count alone | Near |
| --- | --- | --- |
| `--example ring --runs 6 --steps 300 --no-scouts`, 6 cores | 35.5, 34.3, 33.9 | 22.9, 22.0, 22.1 |
| `--example hard --runs 3 --steps 12000`, 16 cores | 25.9, 23.9, 22.2 | 18.2, 19.9, 18.5 |

Every run ended at the near broker. Both batches are below the cap, which only the simulator has tried.
