# What a round of scouts costs

**The problem.** [On 256 cores](where-the-time-goes.md) the `hard` night took 12.7 minutes, against 0.55 for its real steps and an aim of 4. Its brokers were 90% full, and so were the hosts of its two costliest thermal models.

## How we measured

Seven cores of a shared AMD EPYC virtual machine held 20 runs, with one host a supplier, and were 97% busy. Figures are CPU for each saved step, over 21 to 24 s after a warm-up of 30.
The machine's speed varied by a third from minute to minute. So two versions ran side by side on the same cores, with 10 runs each.

Rules were first tried on the fake clock, with [crowded_loop.py](experiments/crowded_loop.py): geometric means of seven vehicles of 8,000 or 10,000 steps, once each. They move by about 4% for no reason.
Its *cost* prices a pass of all models at 35 µs, an exchange at 1.4 ms, and a round at 1.5 ms and 2 µs a row.

## Where it went

By `perf` at 6365e0a0, in % of all CPU:

| | Scouts | Real units | Brokers | Agents | Drivers |
| --- | --- | --- | --- | --- | --- |
| `hard`, 1,100 µs a step | 45, of which the radiator 13.5 | 8 | 19, half of it Python | 16, likewise | 9 |
| `exported` within a band, 2,100 µs | 51 | 14 | 14 | 10 | 6 |

Apart from the models and Python's own loop, no function had 3%. Counting messages showed more. For 1,000 steps of `hard` there were 212 exchanges with scouts, **and 156 with real units.**

## What we kept

**All of a loop's groups take their real steps together, and rarely.** Each used to take them once a second, at a time of its own. So the stage released rows many times a second, and its second copies, its readers and the log followed.
Now all go up to one step. A pure run in a batch, or on a shared broker, also waits for a tenth of the time since its last trouble, and 3 s at most, as loops in lockstep do. It is then reviewed twice a second, not five times.
The price is that its saved step lags by up to 3 s, and a new master repeats that much. Any fault ends the long gap at once.

**Rounds that a group sits out no longer count as depth.** In a crowd, each group goes in about every other round, so a window of 30 rounds' steps gave a row only 14 passes. It is now deeper by the share of groups that rest.

**Quiet groups rest longer.** Thermal groups stop the proof in 1 to 7% of the rounds, where the inverter does in half. But they went whenever the proof waited for them, as their inputs change in the last bit every round.
In a crowd they now go over a row about nine times, and the proof moves in jumps. The other groups lose little, as their passes begin at their first changed input.

| On the fake clock | Steps a round | Exchanges a step | Scouts' CPU over real units' | Cost, µs |
| --- | --- | --- | --- | --- |
| A run that gives way, before | 33.8 | 0.197 | 6.1 | 578 |
| With the deeper window | 41.4 | 0.162 | 6.8 | 551 |
| A broker that lags by 30 ms, before | 49.8 | 0.180 | 7.7 | 594 |
| With the deeper window | 55.6 | 0.161 | 8.3 | 590 |
| Another seed: giving way, with the deeper window | 37.1 | 0.136 | 6.3 | 520 |
| And quiet groups | 34.3 | 0.131 | 5.7 | 499 |
| That seed, with the lagging broker | 50.3 | 0.144 | 7.9 | 565 |
| And quiet groups | 45.5 | 0.134 | 6.7 | 517 |
| That seed, where scouts wait 30 ms | 41.2 | 0.141 | 6.9 | 546 |
| And quiet groups | 40.0 | 0.127 | 6.0 | 498 |

Neither rule holds for a weak loop or a rounded one. The deeper window gave `night` 7% more passes for 2% of pace. With Convoy's solver it traded 12% of the exchanges for 12% more passes, which cost more there, and quiet groups lost 30% of the pace.

On a fleet, each against the step before it, once:

| µs a step | All | Brokers | Agents | Drivers | Scouts | Real units |
| --- | --- | --- | --- | --- | --- | --- |
| Real steps together | 1,080 to 941 | 238 to 189 | 200 to 169 | 107 to 82 | 456 to 432 | 84 to 74 |
| The deeper window, and less Python in a round | 935 to 958 | 158 to 150 | 155 to 142 | 80 to 76 | 469 to 515 | 80 to 80 |
| Those and quiet groups, against the first line, on another seed | 751 to 717 | 106 to 106 | 101 to 88 | 55 to 51 | 420 to 403 | 71 to 72 |

So the deeper window alone only moves CPU from brokers to scouts.

## All together

| Side by side, on three new seeds | Before | After |
| --- | --- | --- |
| CPU a step, µs | 1,125, 1,214, 1,021 | 1,048, 1,055, 938 |
| ...of which brokers | 237, 254, 196 | 206, 199, 173 |
| ...agents and drivers | 339, 369, 303 | 273, 269, 243 |
| ...scouts | 469, 502, 442 | 491, 509, 451 |
| Steps a second | 2,767, 2,598, 2,993 | 3,026, 3,105, 3,055 |

`python -m bench night --example hard --runs 50 --steps 22000 --brokers 6 --seed 66301` ran in turn on a quiet machine of 32 cores, and every result equalled the reference.
Other changes lie between the two commits too. Such short runs have the longest gap only for their last third.

| | e5c485b0 | 44a038be |
| --- | --- | --- |
| The batch, s | 51.2, 51.6, 47.4 | 46.2, 45.3, 47.2 |
| CPU of brokers, s | 206, 189, 184 | 175, 165, 164 |
| Of agents | 145, 135, 130 | 123, 114, 114 |
| Of workers | 920, 886, 887 | 837, 835, 836 |
| GB on suppliers' links | 1.54 | 1.61 |
| A broker's memory, MB | 142 | 167 to 172 |

**So the gain is about a tenth, where the aim needs two thirds.** By `py-spy`, over half of a broker is now native code whose work grows with the window: solving, taking answers and packing.

## What lost

| Option | Result |
| --- | --- |
| Guesses wait 30 ms for others on their link, and agents nap for 15 | Hosts sent 0.48 frames a message for 0.77. Agents took a quarter less, against the real units' CPU, and brokers no less. Each round would be about 30 ms longer. |
| [Checkpoints hold only the 64-byte strips that have changed](experiments/rewind_strips.patch) | With Convoy's solver, copying and comparing went from 7.2% of scouts' CPU to 6.5%. The models' own copies are about 2.6 of those. |
| Thermal groups go in one round of three, with free cores too | At equal distances, 14% less cost at the same pace. With the fleet's distances they already miss rounds, and it lost 15% of the pace for nothing. |
| Any group that seldom stops the proof rests, strong or not | 46 steps a round for 54, and no cheaper. |
| In a run that gives way, nobody rests, and the window reaches further | 68 steps a round for 36, and 12% more cost. |
| A window of 22 rounds' steps, with quiet groups | A third more exchanges. |

## What stands in the way

- **`hard`.** A step still takes about 13 passes, which are over half of its CPU. The proof stands at the last bits of the inverter's and the link's currents in most rounds. No rule for who goes, or how far, cost under 480 µs on the fake clock.
  A run makes 67 steps in a round of 0.11 s there with no crowd, which alone is five minutes. So 4 needs fewer rounds as well as less CPU.
- **The coupled night.** The models' own code is about 55% of its CPU, and its passes are part of what the results mean. Its real steps already go a span at a time. All that is left to us is spread thin: the largest pieces are rewinds and copies of windows, at about 2% each.
  Its last run needed 6,200 rounds, which are 13 minutes on idle hosts.
- **`campaign`** was not measured again. Its runs are too short to become calm, and [its pack's real steps](where-the-time-goes.md#a-campaign) alone would fill 133 cores at the target's pace.

## Wrong guesses

- That scouts' exchanges were nearly all of them. Real steps "once a second" sounded rare, but every group has two copies, and a round comes only seven times as often.
- That the copying in scouts was mostly of bytes that had not changed, and that leaving those out would save it. They must still be compared.
- That a rule which gains at equal distances gains on a fleet.
