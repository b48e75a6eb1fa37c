# What each loop is worth

## The problem

The old window had 28 constants, with separate rules for short CPU, a short link and costly models. With Newton's method, no one setting suits all loops.
Steps a round trip (scout steps a step), on the fake clock, for 6,000 steps:

| OpenModelica vehicle | Newton, 30 rounds deep | Newton, 15 | Plain, 15 | Plain, 10 |
| --- | --- | --- | --- | --- |
| Euler | **72 (9)** | 54 (9) | 7.2 (16) | 4.7 (11) |
| With an integer ECU | 14.3 (31) | **14.4 (16)** | 7.6 (14) | 4.4 (10) |
| CVODE | 3.4 (36) | 3.0 (20) | **5.0 (20)** | 4.1 (13) |
| CVODE with a shaft | 2.8 (60) | **3.2 (25)** | 1.9 (26) | 1.9 (16) |

In the simulator, `hard` made 27, 43 and 52 steps a round at depths of 15, 30 and 60, for 14, 21 and 29 scout steps.

## Options

| Option | Verdict |
| --- | --- |
| Read the depth from the digits that are right along the window | Not built. The CVODE loop is right to 13 digits near its front too, like a loop that a deep window helps. |
| Switch a signal's model off when it foretells worse than none | Not built. The same model helps in the tail and harms at the front. |
| Larger nudges, so that noise does not spoil the fit | Built: 1e-5, 1e-3 and 1e-2 gave 3.0, 3.3 and 3.0 on CVODE. |
| Price CPU in seconds | On idle hosts nothing then stops a window from doubling for a tenth more pace. |
| **Try one change at a time, and score log(pace) - 0.4 log(scout steps)** | Chosen. Slow loops have many rounds to try things in, and are the ones that need it. |

A vehicle's pace changes tenfold as it stops and goes, so a try lies between two spells of the best setting, and leads add up over tries.
That is slow. Alone, it left CVODE at 4.8 (38) over 15,000 steps. So a loop that proves under 12 steps a round goes on from half the depth: 4.2 (21) over 30,000.
That threshold is tuned, not measured. At 16, it once caught a `hard` vehicle, and cost it 40%.

Half was too much. The fourth OpenModelica vehicle, which we had left out of the tuning, made 6.4 on a fleet, where 572dd92 makes 8.6. Fixed settings,
on the fake clock over 30,000 steps:

| Setting | All together | CVODE | ECU | Shaft |
| --- | --- | --- | --- | --- |
| Newton, depth 15 | 2.2 (16) | 2.6 (16) | **13.6 (16)** | **2.9 (16)** |
| Newton, 21 | 3.9 (23) | 2.8 (23) | 13.3 (23) | 2.9 (22) |
| Newton, 30 | 4.3 (32) | 2.8 (32) | 13.3 (26) | 2.3 (32) |
| Plain, 15 | 7.1 (15) | 4.4 (16) | 7.2 (14) | 1.7 (15) |
| Plain, 21 | **8.4 (20)** | **4.6 (21)** | 8.8 (19) | 1.7 (21) |
| Plain, 30 | 8.6 (29) | 4.7 (31) | 9.0 (27) | 1.7 (28) |
| Tuned, and slow loops go on from 15 | 6.8 (16) | 4.3 (17) | 13.4 (25) | 2.9 (12) |
| Tuned, and slow loops go on with plain relaxation at 22 | 8.0 (22) | 4.6 (24) | 13.3 (27) | 2.4 (15) |
| Tuned, with a shallower try at 0.7 of the depth | 7.8 (21) | 4.4 (23) | 13.3 (27) | 2.9 (23) |
| Tuned, and slow loops go on from 22; twice | 7.8 (22), 7.8 (22) | 4.0 (18), 4.3 (24) | 13.4 (24), 13.3 (27) | 2.8 (15), 2.8 (15) |
| **The same, with a shallower try at 0.6;** twice | 7.7 (22), 7.8 (22) | 4.5 (24), 4.5 (24) | 13.3 (27), 13.4 (24) | 2.8 (15), 2.9 (16) |

Going on with plain relaxation was not chosen, as it would cost a `hard` vehicle that starts slowly seven eighths of its pace until the next try.
Smaller steps in depth give smaller leads, so the tuner takes longer to decide.

Short CPU and short links no longer have rules of their own. A round's time is split into what grows with the window and what does not, and the
first part is held to three quarters. So a long route need not be told from a queue, and a round trip is just the least of six seconds' heartbeats.
The old rule had taken a new route for a short link for up to an hour.

## When scouts wait for cores

On separate machines, 100 `hard` runs on 64 cores were held back by three suppliers' hosts, which were 97% busy. A round waited 95 ms for a core.
A local profile put about 80% of scouts' CPU in the models themselves, and a third in the radiator, which is in no strong cycle. Agents, workers and
brokers together used as much again. None of these tries was kept:

| Option | Result |
| --- | --- |
| Weak groups go over only the near 30% of the window in two rounds of three; the near half in three of four | 33.8 (19) and 36.5 (19), against 42.8 (20), on the fake clock. |
| All groups do, with 40% in every other round | 12.1 (15). We had guessed that a linear model could stand in for far rows. They converge with all the rest. |
| A fixed depth of 21; of 15 | 37.8 (17) and 28.6 (14), for 17% and 61% more exchanges. The example night stays at 11 scout steps at any depth from 15 to 30. |
| The depth falls by the share of a round that scouts wait, down to 15, and such waits make runs give way | 16 `hard` runs with four cores for hosts: 13.5 scout steps for 19, but 104 s for 85. |
| Only the giving way | 134 s. |

The last two ran once each beside other work, so they are no proof of a loss. A shallower window should pay only where a host's scouts cost more than its exchanges.
Scouts are nice, so `Host.short_of_cpu`, which goes by real steps, may not see a host that they fill.

**One change was kept.** In the full night, thermal loops had windows of 6,000 and took 38 scout steps, while one group's scout waited 1.5 s for a core.
Rounds took it for a costly group: they went on without it, and the window grew to give it its passes, which lengthened the queues. A round now waits for a cheap
group whose answers mostly queue. With 16 night runs and two suppliers on one core, scouts took 208 s of CPU for 289, and the batch 131 s for 126 (once each, side by side).

## A batch on a short link

`python -m bench night --runs 20 --steps 2000 --brokers 3 --link-mbit-s 1 --seed 48618` takes 122 s, and took 37 s at `572dd92`. Once each, on a shared machine:

| Option | Seconds |
| --- | --- |
| Scouts are never given up; three variants of the window | 28, 31, 33 |
| The first 100 rounds cost no credit, and the window is not cut for its waits, or has a floor of 700 | 33, 33 |
| A floor of 256 or 700 alone; no cut for waits alone | 121, over 160; 178 |
| The first 100 rounds go unjudged while the slowest awaited group waits for its link | 117 to 163 |
| They keep their credit and window while any group does | 100, and 100 on seed 5521 |
| That, and rounds wait for a cheap group that queues for its link | 29, but over 110 on seed 5521 |

So the link can carry the batch in 30 s, and the loss is that driver loops give their scouts up early and rest for 1,024 round trips. We had blamed the small
windows. Our guess now is that rounds which go on without the jammed group prove nothing, and each is charged as a failure. Judging by time, not by rounds,
is untried. Nothing was kept: a blanket grace would slow loops that cannot gain, and the narrower rules did not hold on both seeds.

## What remains

There are still about 25 constants in `window.py` and `tuning.py`, though the objective is stated. A group's cadence follows from its measured time, and is not searched.
Loops do not count what they cost each other on a shared link. A run too short for a try keeps Newton's method, even where plain relaxation is faster.
