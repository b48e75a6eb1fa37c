# The cost of a campaign

## The problem

100,000 runs in 30 minutes on 256 cores leave 4.6 core-seconds for each. A pilot on separate machines took 9. And no batch of that size had run to its end.

## Scouts or lockstep

The example's models take 0.8 s a run, both computations together. After about 350 steps, most runs' scouts took 13 to 24 steps for each real one, and proved little. We put that down to derating, [wrongly](#thrifty-rounds).

Three brokers and eleven hosts, of which the pack's had one core to itself. Once each, with a second fleet on the other three cores.

| Option | Runs under way | Steps a second | Core-seconds a run |
| --- | --- | --- | --- |
| As it was, from 60 to 140 s of 2,000 runs | 275 | 1,290 to 1,440 | 4.3 to 4.9 |
| Hosts take no more of a large batch once CPU is short | 8 to 21 | 150 to 490 | 10 or more |
| `--no-scouts` | 350 | 770 to 1,340 | 4.7 to 5.3 |
| **Scouts must save the CPU that they use,** 60 runs to their end | 60 | | 4.56 |

Only the last row has all of the second computation, and it had the rule's least batch lowered. The others are scaled from the steps saved. So the rule's own gain is not shown here.

**The wrong guess** was that too many runs starved the scouts, and that fewer would be cheaper. Scouts that get the CPU use it. That option was removed.

Of the 4.56 s, brokers took 1.36 and the pack's hosts 1.71. So the example's 256 cores now have 56 brokers in place of 28.

On 256 cores, with 72 for brokers, 5,200 runs were under way and made 21 to 23 runs' steps a second, against the aim of 56. An exchange cost half as much again on real links, and lockstep crowded two light suppliers while the pack's hosts were idle.
So scouts are now given up only if the host that pays most for them lacks CPU. That, and not checking the policy again for each granted place, were not measured.
At first they were given up [for the rest of the run](bugs/1680-one-busy-moment-ends-a-runs-scouts.md). Now they only rest.

## Thrifty rounds

**The roofline.** One pass of the pack takes 0.38 s, and all other models 0.02 s. A plain exchange takes 0.6 ms on host and broker together, and a guess about 1 ms. Starts take about 0.25 s.

| Way, for a run of `derating` | Real steps | Scouts | Exchanges | Starts | In all, s |
| --- | --- | --- | --- | --- | --- |
| Lockstep | 0.4 | | 4.8 | 0.25 | 5.5 |
| Lockstep, with the ring's four groups in turn, four steps each. Not built | 0.4 | | 1.2 | 0.25 | 1.9, and 100 s of ticks and saves |
| Scouts that take one pass | 0.4 | 0.4 | 0.1 | 0.25 | 1.15 |

So lockstep alone misses the aim, and all depends on the pack's passes. These are lone runs of real FMUs on the fake clock: scouts' CPU, and exchanges at those prices, in seconds. Each is the mean of four cases.

| | `derating` | `range` | `chiller` |
| --- | --- | --- | --- |
| Lockstep | 5.0 | 6.2 | 7.4 |
| Scouts as they were | 4.8 | 3.4 | 3.2 |
| [Bug 1790](bugs/1790-a-cut-window-made-a-loop-crawl.md) mended | 1.5 | 3.3 | 2.7 |
| A fixed window of 128, which hides that bug | 1.4 | 4.0 | 2.8 |
| 128, and only groups that hold up the proof go | 1.9 | 4.4 | 2.6 |
| 192, and one group at a time | 0.8 | 3.4 | 2.2 |
| 64, likewise | 0.9 | 4.1 | 3.2 |
| 200, and the pack waits while a cheap group holds up the proof | 0.9 | 2.9 | 2.2 |
| **200, and the pack waits up to three rounds while any cheap group has new inputs** | 0.8 | 2.5 | 1.6 |

On another seed the last took 1.1, 2.8 and 1.8. These gained nothing on that: holding the window's end while cheap groups settle (1.2, 2.9, 1.9), and probing the pack in one block of eight (1.2, 3.2, 2.0).
A lone run takes 5, 11 and 9 s this way, for 4, 7 and 5. So it is only for batches of over 1,000 runs, and ends after 5 s in which nobody lacks CPU.

**The wrong guess** was derating. Most cases never derate, and the dearest of all was one of those. Nobody had looked at its guesses.

On a fleet the first form still took 45 scout steps a step in some runs. No probe knows the pack's `substeps`, so it counted as cheap until 64 real steps had been timed.
Rounds went on without a pack that was overdue, and the window grew to the run's end. And a scout that waits a second for a core stops at its deadline, with part of its window.
So costs now come from the scouts themselves, rounds wait 3 s longer, and [hosts keep few copies](starts-and-shares.md#enough-copies).

**Giving up** now weighs each party's CPU: 1 where work waits for it, and 0.1 elsewhere. A plain exchange counts threefold, as its run holds its places ten times as long. Those weights are reasoned, not tuned.

**On a fleet:** 2,000 runs of all four studies, shuffled, for 110 s on four cores of a busy machine, two of them the pack's. Two seeds took **2.97 and 2.91 s a run,** with about 20 under way, and made 1.1 runs a second.
The pack's hosts had 1.7 s, brokers 0.6, and other hosts 0.6. The idle fleet's share is 0.15. Before, `derating` alone had 340 under way, of which one ended in two minutes, at 3.5 s before any second computation.
In the second batch a broker and a pack's host were then killed. All 17 runs under way finished with the reference's rows, as did 20 drawn by lot.

**Other batches,** without and with the mended bug, side by side on two cores each. Twelve `night` runs of 5,000 steps took 35.7 and 36.0 s, and on another seed 38.5 and 36.9. `hard` took 43.1 and 45.2. Those rows were checked.
Eight tuned `exported` runs took 30 and 37 s, and with the cores swapped 44 and 32. On the fake clock they made 30.0 and 29.6 steps a round trip.

**What is left.** `range` takes six or seven passes, for the last bits of its loop of pack and inverter. Plain steps in turn would take about 1.2 s there, for 2.5. A broker's profile is flat.

## 100,000 runs to their end

Runs of one unit and ten steps, on three brokers and three hosts that shared four or five cores with other work, at `dd070443`. All finished, in 18 minutes, and all 166 that were compared equal the reference.

| | After 4,000 | After 50,000 | After 98,000 |
| --- | --- | --- | --- |
| The largest broker | 121 MB | 205 MB | 285 MB |
| The brokers' CPU a run | 10.9 ms | 13.7 ms | 14.4 ms |

Runs of two units at 35 a second took 30 to 34 ms. A quarter of that is commits, and much of the rest is wake-ups, which runs share only when many come at once.

An ended run costs 1.7 kB, so its log's head stays in memory. These grew with the runs:

| What | Now |
| --- | --- |
| Brokers paused for up to 0.76 s once a minute, as often as they collect garbage | Heads are not tracked. A collection over 100,000 takes 46 ms in place of 143 |
| Ten times a second, every broker was sent the id of every open run | Masters tell of ends unasked. 300 ids a round find those that were lost |
| The survey of pinned builds read every log, and so ran only every 30 s | It reads those that do not rest |
| Each status searched two indexes for its log's end | The head has the index. All statuses take 4.8 to 5.7 s in place of 7.7 to 8.3 |

Afterwards the whole fleet started in 14 s, and `convoy status` took 0.4 s. `convoy report` took 12.7 s, and 11.0 s with two pages at a time. A broker then had up to 360 MB.
The first report took 71 s, as runs without checks or figures are not judged beforehand. Scrubbing has a fixed rate, so only its passes get longer. Refilling an empty disk was not timed.

A broker now reads such a run's settings from its job, without the judge. On 10,000 runs and four busy cores, the first report fell from 7.1 s to between 0.8 and 1.4, and to 1.7 at a worse moment.
A later one rose from 0.7 s to 0.9, as nothing is kept. The command takes 1.2 s, as before. The rest is two reads of SQLite a run, and the statuses. 100,000 were not timed again.
