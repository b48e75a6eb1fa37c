# The cost of a campaign

## The problem

100,000 runs in 30 minutes on 256 cores leave 4.6 core-seconds for each. A pilot on separate machines took 9. And no batch of that size had run to its end.

## Scouts or lockstep

The example's models take 0.8 s a run, both computations together. Most runs begin to derate after about 350 steps. From there their scouts take 13 to 24 steps for each real one, and prove little.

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
What is left is the cost of an exchange, and scouts that can prove this loop.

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
