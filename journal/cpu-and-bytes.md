# A night's CPU and bytes

## The problem

`night` was to take half the CPU of `7736882` (0.5.0), and two thirds of its bytes. **The bytes are met, at 0.59. The CPU is missed, at about 0.93.**

20 runs of 20,000 steps, seed 48213, which was not used in tuning. The whole fleet had five cores of a busy Xeon virtual machine, and the two took turns.
CPU is that of brokers, agents, drivers, runners and scouts. The last batch was checked against the reference.

| For each step | `7736882` | `ba943aa2` |
| --- | --- | --- |
| CPU, µs | 853, 838, 881 | 903, 783, 805 |
| ...of which scouts | 378, 373, 376 | 400, 389, 388 |
| ...brokers | 80, 77, 84 | 109, 92, 99 |
| ...agents | 87, 86, 92 | 101, 86, 95 |
| Bytes on suppliers' links | 896, 902, 905 | 530, 533, 533 |
| The batch, s | 74, 74, 77 | 92, 69, 71 |

Other work moved one version's CPU by 15% from turn to turn. With both fleets on the same cores at once, 10 runs took 875 and 835 µs.
The net gain is that [pure groups](pure.md) are computed once. The changes below about make up for what had been added since 0.5.0: before them, 40 runs of 6,000 steps took 1,073 µs against 988.

## The roofline

By `perf`, 10 runs of 15,000 steps at `3565fbc8`, in µs a step:

| Part | All | The models' own code | Interpreter | Kernel |
| --- | --- | --- | --- | --- |
| Scouts | 334 | 296 | | 10 |
| Runners, computing twice | 135 | 124 | | 7 |
| Agents | 95 | | 50 | 24 |
| Brokers | 87 | | 42 | 13 |
| Drivers | 50 | | 24 | 14 |

**The models' own steps are 60% of it.** Even computed once, they are about half of 0.5.0's total. So free exchanges would only just meet the aim, and it needs fewer passes of scouts.
Forks, checkpoints and rewinds are at most 23 µs, which is all that scouts spend in the kernel and in `libc`. A model's step takes as long in a runner as in the plain loop.

Six tuned `exported` vehicles took 2,380 µs a step, with probes in the brokers, where one pass of their models takes 96. Scouts had 1,300, of which fits 115; brokers 390, agents 250, runners 210 and drivers 180.
They make 0.48 exchanges a step, at about 1.7 ms each, idle cost included.

## What we kept

| Change | Its own gain |
| --- | --- |
| The code for changes, below | Links: 871 to 537 bytes a step. It takes about 1.5 times the old code's CPU, which adds 1% to a night's. |
| In a loop that waits for cores, only a group that holds up the proof goes twice running | On a fleet, 10.4 passes became 9.3, but the scouts' CPU fell by only 3%. On the fake clock it gains more: see below. |
| Such a loop takes real steps once a second, and not every 0.4 s | Brokers 113 to 104 µs, agents 122 to 112; once each, so within the noise. |
| An agent compares its file's bytes twice a second, and parses it only every 2.5 s while nothing changes | Its share of the samples of an agent's loop fell from 4.5% to 1.1%, and the parsing in a thread likewise. |
| The last three together, side by side | 1,272 to 1,148 µs: agents 279 to 213, drivers 142 to 115, brokers 193 to 172, scouts 398 to 382. |
| After 300 rounds any loop takes real steps once a second, and so does an early second copy | `hard`, side by side: 1,106 to 1,066 µs. With `perf` on the new side only, it was 1,109 to 1,151. On the fake clock, a group with two copies gets at most 2 blocks a second, for 4.1. |
| Fits keep their sums in registers, with the same bits. It came after the totals above | From 10.9% to 5.3% of tuned `exported` scouts' CPU, by `perf`. |

## The code for changes

Sizes are of a sample of the calls in a night's brokers. Saved blocks have a format of their own, which is unchanged.

| Code | Size | ns a cell to pack; to unpack |
| --- | --- | --- |
| Four orders of difference, and one width for each 16 values | 1 | 4.7; 3.9 |
| Eight orders (calculated) | 0.64 | |
| Eight orders, and each value says in unary how much wider it is than its run's mean | 0.565 | 14; 9.3 |
| **That, with a run's unary parts first, no branch on zero, and the order chosen by every third value** | 0.57 | 7 to 9.5; 5.7 to 7.4 |

Real rows shrink to 0.4, and guesses and answers to 0.65. One leap used to widen its whole run. Differences now also start afresh where the base ends, and a column's
first values keep the highest order that they can have.

## Who rests

On the fake clock, with every group taken to be short of CPU. Each cell is a mean of five vehicles: passes; exchanges a step; steps a round trip.

| A group sits one round out unless an input has changed... | `night` | `hard` | Tuned `exported` |
| --- | --- | --- | --- |
| It never rests | 10.9; 0.074; 112 | 19.5; 0.222; 45 | 8.3; 0.326; 34 |
| ...within a round's steps of the proof | 9.4; 0.063; 87 | 17.4; 0.210; 34 | |
| **...at the first unproven step** | 8.1; 0.055; 85 | 14.1; 0.193; 28 | 6.0; 0.231; 26 |

It costs pace, so it holds only while some answer waits longer for a core than it computes or travels, and never for a batch's last runs.

**Passes flatter it.** The groups that rest are the cheap ones near the proof. The radiator and the air conditioning, which take 40% of the scouts' CPU, went from about 7.3 passes to 7.0.

## What lost, or was not built

| Option | Result |
| --- | --- |
| Agents nap for 30 ms and brokers for 15, so that one wake-up and one frame serve many runs | 847 µs, then 850. It had [lost before](host-path.md), but not on crowded cores. |
| Rests of up to 2, 3 and 9 rounds | 7.6, 7.7 and 8.8 passes, with 1.4 to 4 times the rounds. |
| Probing one block in 4, or in 12 | Nothing for `night` and `exported`. `hard` took 15.0 passes for 14.1. |
| Groups with over 1.5 times the mean CPU rest for up to 3 rounds | On a fleet, scouts took 410 µs for 376. |
| Rounds wait for every group that is not costly, and the window reaches less far | 414 for 409. |
| [Those two together](experiments/heavy_groups_rest.patch), on `ba943aa2` | 350 for 409, and 346 for 376 on another seed. With the reach of `2dc813b5` it [gains nothing](rounded-loops.md#giving-way). |
| The agent talks to the scout, past the driver | Not built. The driver's polls, reads and writes are 2% of a `hard` run's CPU, and its packing would only move. |
| The agent's part of an exchange in C | Not built. That Python is about a fifth of an agent, so 3% of a night. |
| Fewer heartbeats on links that carry steps | Not built. By arithmetic it saves 1%, and leaves no margin before standby copies start. |
| Writing receipts and usage less often | Not built. An agent's threads take 2.6 ms a second, much of it for those, and both are evidence after a loss of power. |
| Plain steps beside queued scouts only after a second | A run then saved nothing in some seconds, which two tests forbid. |
| Passing the signals of units with a process each in C | Not built. No example has such a group, and [two thirds of its cost](driver.md#what-is-left) are wake-ups. |

## Wrong guesses

- That most of the night was overhead. The stand-ins are cheap for one pass, but scouts take nine.
- That a wake-up on crowded cores is dear because of cold caches, so that gathering would pay there.
- That a seal or a runner might slow the models themselves.
- That the first version of the code cost half as much again as the old. On a quiet core it cost three times as much, and a full-size batch showed it at a tenth of a broker.
- That fewer passes are less CPU. The mean over groups hides which groups take them.

## What scouts cost beyond their models

By `perf` on all a fleet's host processes, with starts and idle time, once each on four busy cores, just after `905408a9`. Shares of the hosts' CPU, in %:

| | `hard`, 6 runs of 8,000 steps | Tuned `exported`, 4 of 8,000 | `campaign`, 60 runs |
| --- | --- | --- | --- |
| Scouts: our own code, with its fits | 3.7 | 5.6 | 0.5 |
| Scouts: `libc`, with checkpoints, rewinds and the models' own calls | 3.5 | 7.4 | 0.8 |
| Scouts: the kernel, with faults and wake-ups | 2.5 | 2.3 | 1.6 |
| Agents | about 23 | 14 | 13 |
| Drivers | 17 | 13 | 9 |

Nearly all the rest is the models' code and `libm`. So free rewinds and wake-ups would save a host 6% or so, and only fewer passes and exchanges can halve it.
`bench exchange` gave the agent 332 µs, the driver 192 and the scout 1,229. In the agent, only writing to its links stood out, at a sixth to a quarter.

**The trap on `cpuid` is dear in a virtual machine.** A call to a runner on the same core takes 16 µs, and 51 if the runner is watched; between idle cores, 59 and 67.
The likely cause is that the kernel sets that trap by a register whose every write leaves the guest. Scouts now lift it, as no class rests on them. That should save 1 or 2% of `hard`, which is below a fleet's noise, and was not timed.
Watched runners still pay it for each step in lockstep.

**The reference** had become three times as slow as 0.5.0's on `chain`: 3.9 s of CPU for 30,000 steps, against 1.3 to 1.5. The [second computation](bugs/1644-addresses-repeat-in-runners.md) was blamed, but had only 0.5 s of it.
Most was encoding each step's command in Python's loops. With a ready-made command for one step it takes 2.7 to 2.9 s, or 2.2 with `--once`. Drivers use that command in lockstep too.
