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

**Noise now decides it.** The [diagnosis](why-it-is-slow.md) names noise after 32 to 96 rounds in all three CVODE vehicles, and named it in none of 16 `hard` ones.
A loop that is noisy and proves under 16 steps a round turns to plain relaxation at once, and the rule of 12 steps is gone. The shaft, which is better off with
Newton's method, finds its way back by tries within 700 rounds. A fast loop no longer tries plain relaxation, which never won.

We had thought that models fitted to noise were the harm. They are not. Over 6,000 steps, at a depth of 22:

| | All together | CVODE | Shaft |
| --- | --- | --- | --- |
| Plain | 9.5 (21) | 5.3 (23) | 1.9 (21) |
| Newton | 3.2 (25) | 3.2 (25) | 3.2 (28) |
| No model for the noisy signals | 2.7 (26) | 3.1 (26) | 3.2 (28) |
| No echoes, and no correction under 1e-5 of a signal's range | 10.3 (24) | 5.2 (26) | 1.9 (27) |
| The same, with 1e-12 | 7.6 (25) | 5.8 (28) | 1.9 (28) |

It is the corrections of last bits, which an adaptive solver would often have rounded away. Leaving out only those did as well as
using no models, and keeps the models of integers and of the window's far rows. So that is now what plain relaxation means. Over 30,000 steps, with every fourth block probed:

| Depth | All together | CVODE |
| --- | --- | --- |
| 13 | 8.7 (14) | 4.2 (14) |
| 17 | 9.7 (16) | 4.5 (18) |
| 21 | 9.7 (22) | 4.6 (22) |

Limits of 1e-4 and 1e-6 did as well. On a fleet the tuner had taken CVODE down to a depth of 13, for 4.0 (18), which scores better but is slower than the last release.
The least depth is now 15. A fleet on four shared cores then made 4.4 (20) with CVODE, 2.8 (19) with the shaft, 114 (16) with the ECU and 9.0 (18) with all together.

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

So the link can carry the batch in 30 s, and driver loops gave their scouts up early. We had blamed the small windows. A trace of each round, on the fake
clock with a capped link (156 s), showed three causes:

- The jammed pack was taken for a costly group. Rounds went on without it, ten to each of its answers, and each was charged as a failure.
- All first windows queue at once, and prove about one step a pass for 15 to 30 passes. That wait was charged to each as its own cost.
- The rest after that was half the run.

| Option, on the fake clock | Seconds, for seeds 48618, 5521 and 77 |
| --- | --- |
| Judge by time, charge no waits in the first 60 rounds, and wait for a cheap group that queues for its link | 128, 93, 105 |
| Count the slowest group's passes in place of rounds | 23, 25, 29 |
| **That, and wait for any group that queues for its link** | 24, 25, 24; with a sixth fewer bytes |

A fleet then took 27 and 33 s on the first two. Time alone was our guess, and is not enough: while a window fills, scouts really are slower than plain steps.
A rest is now 25 times what the try lost by its own work, and at least 128 round trips. Waits count as its own only once the window is at its least; without
that, a link too short for any window cost 22%. Eight costly runs with one core for their packs kept their scouts, the 1 ms pack at 11 steps a second until the core came free.

## Short runs that cannot gain

A scout that hung or crashed cost 0.2 to 0.4 s, which is 20% of a run of 30 steps. Not scouting such runs would cost those that can gain far more.
So a run whose stake is under 8 round trips takes plain steps beside its scouts, until they have gained that much. The loss fell to 1% or less.

## How far to reach

`thermal` was held back by the window's end, and not by its depth. On the fake clock, over 20,000 steps:

| Rounds' worth past the calm guesses | `thermal` | `driver` | `hard`, six |
| --- | --- | --- | --- |
| 2.5 | 120 (12) | 118 (14) | 60 (18) |
| 4 | 152 (13) | 96 (14) | 59 (22) |
| 7 | 165 (15) | 78 (22) | 53 (26) |
| No limit | 166 (18) | 63 (37) | 48 (39) |

We expected cuts of the window to tell the kinds apart, but all have under 4% of them. The strength of the strongest cycle does: 0.04 against 0.8 to 1.
So the reach goes from 4 to 2.5 with that, or with the scouts' waits, as the extra steps would slow a batch that is short of CPU.
No window gave `thermal` 10 scout steps a step at a useful pace: a reach of 1.5 gave 112 (11.3), and a depth of 12 gave 70 (9.6).
With [fewer probes](who-goes-when.md) too, a fleet on four cores made 128 (10.3).

## The first seconds

A single vehicle's first round begins after 0.5 s. The next ten prove a step each, while the window fills, and `thermal`, `driver` and `hard` are at
80% of their pace after 3 to 6 s. Twelve night runs on four cores were there after 5 s. On separate machines, the rest of a batch's start is its units':
one core took 10 s to start 186 of them. A profile of that is flat: of a worker's first 15 ms, 3 go to its fork, 4 to its folders and files, and 2 to its scout's fork.

## What remains

The objective is stated, but the constants have not given way to it: there are 26 in `window.py`, `account.py` and `tuning.py`. We switched off those that
looked idle, on the fake clock, with two or three vehicles each. Steps a round trip:

| | 50 µs pack | 1 ms pack |
| --- | --- | --- |
| As it is; twice | 49.5, 51.8 | 6.4, 6.2 |
| The window does not grow for a slow group's passes | 49.1 | 6.0 |
| It may be too short to hold a block | 50.7 | 6.4 |
| Both | 49.5 | **4.1** |
| A slow group's pass may take any time | 50.1 | **1.4** |
| The window may take 99% of a round | 47.8 | 6.1 |

Each of the first two looked useless alone, and covers for the other. The last is for short links. So all stayed.
The status keeps its own average of pace, in seconds, as it must go on while a loop has no rounds.
Loops do not count what they cost each other on a shared link. A run of under 2,400 rounds makes no tries, or of 1,200 if it is slow.

## Tries in a loop with a costly group

On separate machines, one 1 ms pack of four ended on plain relaxation, and took 160 s where the others took 67 to 95. Such a loop proves six steps a round, so it
counted as slow and tried the other method. But its pack answers every tenth round, so a spell of 96 rounds was about one window's passage, and scores were noise.
Spells and slowness are now counted in passes of the slowest group. The fake clock never made that wrong choice, so this cause is inferred from the code.

A few `hard` runs in each large batch had a failed window in their first seconds, turned to plain relaxation, and ended last. Wild rows look like noise, and a
cut window is slow. So noise now counts only 96 rounds after a failure. That too is inferred, from status samples, and no large batch has tried it.

## The scouts' rules in full

| Part | Rule |
| --- | --- |
| [Models](models-that-foretell.md) | A scout repeats blocks of 64 steps with its inputs from the loop nudged: by 0.1% of their range, 1% with resolutions, and up to 3% where an output moves in steps. An integer moves by a level or more, within the values that it has had. From that it fits a small linear model to each output that the loop reads, and sends the coefficients. |
| [Guesses](whole-loop-newton.md) | The master solves *guess = last answer + model(change of inputs)* for the whole loop, which is Newton's method. So a correction crosses every supplier in one round. A model counts only as far as it foretold the last answer, and a guess keeps to the side of 0 that its signal has kept to. |
| Echoes | A group that is costly, lies in a strong cycle or hunts between two levels is told how the rest of the loop answers its signals, and its scout makes up that answer at once. So that no supplier learns another's model, an echo must pass through at least two others. |
| [Rounds](who-goes-when.md) | A round waits for the quick groups. A slow one joins later, and its model stands in meanwhile. Costly, crowded and weakly coupled groups sit some rounds out. |
| Real steps | They follow a few times a second, or [once a second](cpu-and-bytes.md) in a long or crowded run. If a scout is late or has failed, its loop goes on in lockstep, as does a run of under 200 round trips until its scouts have gained. Beside a scout that is only queued for a core, it takes two steps a second. |
| [The window](tuning-a-loop.md) | It starts at 30 rounds' worth of steps, or [fewer](rounded-loops.md) if most of the loop's signals have resolutions. A loop that last bits slow spends at most 4% of its time trying other lengths. A loop that an adaptive solver's noise slows turns to plain relaxation. |

Windows shrink where cores or links are short. Where CPU is short, a run that needs
under 85% of the time of its batch's last one also takes fewer rounds, unless it has a higher priority.

| `scouts_off` | Tried again |
| --- | --- |
| the run was submitted with --no-scouts; not switched on by SUPPLIER | Never. |
| the loop has too many connected inputs and outputs | Never. |
| its master met an internal error | By its next master. |
| a scout once disagreed with its real unit; SUPPLIER: a copy of the model gives other outputs than the model | Never. |
| they gained nothing when last tried (less than 1.4 times lockstep) | After 25 times what the try lost, or 128 round trips if that is more; four times as long each time. |
| SUPPLIER: any other reason, such as a model that [can have none](../docs/fmus.md#scouts), or `scout_cores` used up | The same. |
