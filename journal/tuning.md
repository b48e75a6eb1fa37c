# `convoy tune`

The command is gone, as [coupling within a band](within-pace.md#at-full-length) is faster and needs no search. [Its code](experiments/tune) is kept.

## The problem

[Exported vehicles](exported-vehicles.md) make 1.2 steps a round trip when wired exactly. Rounding and holding their wires makes them faster, and changes the results.
`explain` used to suggest such changes from other vehicles' figures, without ever looking at the error. The customer has no models, so the error can be measured only on the
cluster. In 15 minutes an untuned run gets through 130 of its 1,800 s.

## What the error is

From a plain loop in one process, on the tuning families only. Errors are RMS over range against the exact run, in %. Bits are of each signal's range, on every
floating-point wire without a resolution of its own.

| Declared | Over | Worst floating-point output | Worst other output | Worst figure |
| --- | --- | --- | --- | --- |
| 24 bits, three dry families | 1,800 s | 0.2 to **1.6** | 0.3 to 0.5 | under 0.02 |
| 18 bits | 1,800 s | 0.1 to **2.7** | 0.2 to 0.5 | under 0.02 |
| 16 bits, and 8 on the cycle of acceleration and wheel loads | 1,800 s | 1.2 to 3.3 | 0.3 to 0.5 | 0.02 |
| 14 bits, and the same 8 | 1,800 s | 1.3 to 3.4 | 0.4 to 0.6 | 0.02 |
| 12 bits | 600 s | 0.7 to 1.6 | 1.1 to 1.5 | 0.04 |
| 14 bits, and thermal wires held for 0.5 s (city) | 400 s | 1.5 | 3.6 | 0.03 |
| That with the drive's wires held for 2 steps | 400 s | 1.5 | 3.6 | 2.3 |
| On ice: 24, 16 and 12 bits | 600 s | 0.6, 12, 9 | **1.5**, 7.7, 6.6 | 0.1, 1.8, 11 |

- **Some outputs cannot be held to 1% by any rounding.** Wherever a dry run's worst is above 1% at full length, it is the suspension's. That model integrates its own position, so the phase of
  the road's bumps drifts. At 24 bits it was 0.36% after 600 s, and 1.6% after 1,800. On ice the anti-lock cycle is chaotic.
  We had expected the error to fall with the bits. Hence `--except`, and hence an error that is growing is carried on to the run's end.
- **Whole numbers are the next limit.** One fan stage that switches 0.1 s late in 100 s is off by 1.6%. So even the thermal wires bear little holding.
- We did not change the example to suit the tolerance, nor hold such outputs to a looser one unasked.

## What the pace is

Steps a round trip of the city vehicle in its first 35 s on a fleet, at 60 ms, two to six at once on four cores. One run each.

| 20 bits | 16 | 13 | 10 | 16, slow signals held | 14, thermal wires held | That with coarse, held wheel loads, voltage and sensors | That with the drive held for 5 steps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5.1 | 7.5 | 15 | 11 | 8.0 | 7.7 | 15 | 17.5 |

So the pace hangs on a few noisy wires, which status names, and which happen to matter little to the results. Holding what is slow anyhow gains almost nothing.

## Options

| Question | Chosen | Weighed |
| --- | --- | --- |
| The yardstick for a long stretch | Exact rows as far as they go, then a stand-in at 16 bits | Exact rows alone see 7% of a run, and would have passed every drift above. A stand-in that shares the tuning's rounding would hide its error. |
| The search | Climb from 14 bits by moves that pilots confirm, aimed at the signal where proofs stop | One number of bits for all: 14 is slow, and 12 too coarse. Each wire's sensitivity, from single units fed by tables: some 260 instances, and blind to what a loop or a later unit amplifies. Not built. |
| A move that goes too far | Spare the inputs of the units whose outputs moved, then be milder | Halving the set takes more rounds than there are. |
| The output | A `[tuning]` table at the end of each file | Keys in each connection: 70 scattered edits, none possible in a sweep's file, and no way back. One shared file would be read as a scenario when its folder is submitted. |
| `average` | Never declared | It adds lag, and figures here are most sensitive to that. |

## What failed

- **The first search passed its own test, and failed the check.** It rounded the pack's current to 9 bits, which cost 0.04% of the energy in the 60 s that it saw, and 0.3% later: at a stop, the current rests between
  two multiples. The fallback, chosen as the last tuning that had added no error, shared that. Now a resolution into a unit whose figure adds up is halved until the recorded mean stays, and a
  tuning that goes too far during the check is mended. Asked of every wire, that rule kept the noisy acceleration fine, and halved the pace.
- Checking the finest tuning beside the fastest, with stand-ins at 18 bits, filled four cores: the touring family was compared over only 170 to 220 s, at 5 steps a round trip. There is no fallback now.
- In the first seconds a brake disc has warmed by less than its solver's noise, so every trial seemed 7% off. Until the final check, a range counts as at least a thousandth of the signal's size.
- Untuned pilots with scouts took the CPU that the stand-ins needed. Both kinds now start, and the scouted ones go on only if they are three times as fast.
- Periods on the drive's wires were tried at 50, 10 and 2 steps in turn, though even 50 gained nothing. A move is now made milder only if it was faster.

## On the held-out families

One `convoy tune` of the ten van and coupe runs together, with the defaults, on a fleet at 60 ms that shared four cores. It took 14.6 minutes and 51 pilots, was mended twice,
and compared 136 to 242 s of each run. It wrote 63 resolutions, and no period or step. Then four runs that it had not seen ran side by side for 200 s, and four
ran at full length in a plain loop, with and without the tuning. Each figure is from one run.

| | Aim | Measured |
| --- | --- | --- |
| Steps a round trip | Median 30, slowest 12 | **7.1, 7.7, 12.3 and 15.2**; wired exactly, 1.4 to 1.8 |
| All CPU of those cores, brokers and relay included, without the second computation | 8 times the plain loop's | 3.8 ms a step: **about 17 times** the 0.22 ms that their models take once |
| The suspension's outputs at full length | 1% | **2.1 to 6.6%** |
| Any other output | 1% | 0.4 to 0.8%, and in one run the compressor's **1.3%** |
| Figures | 0.1% | At most 0.04% |

**So it passed a tuning that the full length fails.** It had seen 0.2 to 0.4% in the suspension, and carried that on by the root of the time, to 0.97% at most. That was a wrong guess, which the first table
above already contradicts. Growth now counts up to the first power, which refuses this tuning. The compressor's error would still go unseen.

The pace was lost in the search. Coarse wheel loads about doubled it, and were turned down each time: for the suspension's error, for a figure that was near its limit, or since one blower stage
switched a moment late in a stretch of 100 s. The costly pack's longer step was never tried. Costs now come from the probes, in case those of a run in lockstep hid it.

The icy taxi family, given 7 minutes after those two changes, was refused with 45 outputs and figures named, as the first table foretold. The costly pack's step was tried there.

## The second search

A tester (a model) ran the first search on the city family, with `--minutes 10 --except 'suspension.*'`. It reached 25 and 28 steps a round trip, and was refused for `vcu.mode` at 1.5%, which 12 bits on every wire does.

**What it may claim.** It exits with 0 only if every row of its checked runs met the untuned run's own. Writing nothing otherwise would have left slow families with no result at all, so it writes, says `NOT CONFIRMED`, and exits with 1.
A finished run of the same plan is the yardstick where there is one. That has been tried only on the `exact` example, as an untuned vehicle takes two hours.

City and touring, with 14 bits of the first 120 s's range on all other wires. Paces are from `loop_world.py` over 8,000 steps. Errors are from a plain loop at full length, with the desert vehicle too.

| Bits on the acceleration and both wheel loads | 9 | 8 | 7 | 6 | 8, and 12 on the others | 8, and thermal units at 0.1 s |
| --- | --- | --- | --- | --- | --- | --- |
| Steps a round trip | 31, 32 | 31, 30 | 30, 38 | 33, 40 | 42, 43 | 28, 33 |
| Worst output but the suspension's, % | | 0.56 | | 0.56 | 1.1 | |

A pack's step of 0.05 s moved no output of the pack by over 0.27%, and the energy by under 0.02%.

| Why the first search missed that | Now |
| --- | --- |
| It compared a trial with a pilot of an earlier round. Pace rose threefold along the run, so useless periods were kept, and spent the figures' tolerance. | The best so far runs in each round, and a move must gain a tenth. |
| It rounded each signal once, to 9 bits of an early range, and with it all that the two units exchange, the speed included. | 7 bits, only for signals that stop proofs, together and by kind, and again as ranges grow. |
| One late switch of a whole number refused every later move. | A trial is forgiven its worst such spell. The final check is not. |
| A longer step is a lag: 0.3 to 0.4% of the energy in the first 20 s. | A costly unit's step is tried in the last rounds. |
| Mending made the blamed unit's inputs finer. For the speed's error, those were the harmless wheel loads. | It undoes the half of the moves that gained least. |

The last row came from a held-out try (vans and coupes, seed 7391), which we stopped after three mendings had taken it from 15 to 25 steps a round trip down to 6 to 10. So we drew another seed.

**On four vans of seed 52807, it found no tuning.** That was one try of 8 minutes, with the suspension excepted, on five cores of a busy machine. After one mending it made 15, 20 and 20 steps a round trip in the check, and compared 325 to 476 s.
The compressor was off by 1.5%, and three more outputs were heading for 1.9 to 4.2%. So nothing shows yet that the second search does better than the first.

With a fixed recipe (14 bits, and 7 on those three), the three vans with the cheap pack made 22.5, 24.2 and 25.7, side by side in their first 45 s. At full length the suspension moved by 5.5 to 7.7%. **In the first van the compressor moved by 6.2%,** and in
the second the cabin's figure by 0.14%. So the recipe that holds for city, touring and desert does not hold for these, and the refusal may well be right.

**What should come next.** With five trials on five cores, all paces lie near 290 steps a second, and roundings of speeds are kept for gains that are noise. Steps a *round* would not depend on the CPU.
A refused tuning is lost unless `--json` was given. Each move should be tried on a second run before it is kept.

## Why the errors arise

We had never asked what a run does to itself. *Last bits* below is a plain loop at full length with 40 bits on every exact wire, against the exact run. Errors are in %.

**The suspension had a modelling flaw, and we mended it.** It integrated its own position from the speed, though the chassis has a `distance`. CVODE's relative tolerance lets a state of 13 km drift: fed a recorded speed, it ended 27 cm
from that speed's integral. Tuned and untuned chassis stayed within 2 mm of each other. The model now follows the chassis's distance, over one more wire. Earlier figures here and in [the baseline](exported-vehicles.md) are from before that.

| The suspension's worst output: city, touring, desert | Before | After |
| --- | --- | --- |
| Last bits | **2.6**, 0.06, 0.48 | 0.32, under 0.2, 0.07 |
| 18 bits (before) or 16 (after), and 8 or 7 on the acceleration and the loads | **1.3, 1.9, 3.4** | 0.71, 0.29, 0.26 |

Our first guess, that its speed was rounded too coarsely, was wrong: with 20 bits on that wire it was still off by 1.3 to 3.7.

Three causes remain. We take none for a flaw, and left the models alone.

- **Ice.** Last bits move 47 outputs of the nordic vehicle by over 1%, up to 19%, and its distance by 50 m.
- **Mild weather.** The compressor then hunts between whole percents, in a range of about five. Last bits moved it by 1.2 and 3.0% in two of 16 dry runs.
- **A temperature that creeps over a threshold.** A fan stage then switches seconds late. Last bits alone cost up to 0.7%, and the error hardly follows the bits: one blower was off by 1.2% with 16, and 0.9% with 14.

Steps a round of city and touring, from `loop_world.py` over 10,000 steps, with 8 bits on the acceleration and the loads:

| Bits on the rest | 22 | 18 | 16 | 14 | 12 | The rule below |
| --- | --- | --- | --- | --- | --- | --- |
| Steps a round | 6, 7 | 13, 15 | 26, 29 | 42, 42 | 43, 34 | 48, 42 |

So nothing is gained below 14 bits, and slow signals seldom stop a proof. **The rule** is 14 bits of the range in the first 150 s, but no more than a quarter of the signal's RMS change in a step. That makes temperatures and the distance three to five times as fine.
With a pack's step of 0.05 s too, ten of twelve dry runs kept every output within 0.9% at full length, and all their figures within 0.05%. The other two were those in mild weather.

## The third search

| Change | Why |
| --- | --- |
| Pace is a loop's `steps_per_round`, from status. | Steps a second showed only the CPU. Equal tunings still differ by up to a tenth. Trials go in one batch, as the first of four batches was the fastest in three rounds running. |
| Each move runs on two runs. The least alike of the three only checks. | One run's start shows too little. |
| Each run has a twin that differs in last bits. An error within three times the twin's is no move's fault. | Noise refused good moves, and was blamed on the tuning. The twin of a slow run is its stand-in's, as the untuned run gets through only a minute or two. |
| The check's stand-in is the tuning at four times its fineness. | One with 16 bits on the noisy wires too made 5 to 7 steps a round trip. |
| A costly unit's step is kept apart until the check. | Its lag cost 0.46% of the energy in a short stretch. That excused the next move's error, and the check then undid both. |
| Growth is carried on only if it showed in two doublings of the time, each against its own range. | One late event counted as a drift. |
| No move rounds everything to 12 bits. | It gained a third in its trial, and was kept. At full length three of four city runs were off by 1.1 to 2.4%. Without it, two of those were off by 0.8 and 1.1%, and the first still made 41 steps a round. |
| The three queues, blaming units, and periods for signals that stop proofs are deleted. | The rule and one or two coarse signals reach the pace without them. |

### On unseen families

Seed 90417, five runs a family, nothing excepted. Each family was tuned once, for 6 or 7 minutes of the default 15, on a fleet at 60 ms that shared six cores with other work. The check compared 120 to 490 s.
**All three were refused.** We then ran the refused tunings in a plain loop at full length. The search was not changed afterwards.

| Run | Worst output | By last bits alone |
| --- | --- | --- |
| Vans 5, 13 and 21 | 0.42, 0.67, 0.75 | 0.27, 0.18, 0.60 |
| Coupes 6, 14 and 38 | 0.36, 0.28, 0.49 | 0.16, 0.20, 0.48 |
| Van 37 and coupe 22, which it had not measured | **1.3** (`heats_cabin`), **1.1** (fan and blower stages) | 0.23, 0.15 |
| Van 29 and coupe 30, for which it refused: the compressor | **7.4, 6.6** | **5.8, 4.9** |
| Taxi 15, on ice | **14**, and 36 outputs over 1% | **16**, and 34 |

Figures of the dry runs stayed within 0.03%, but for van 29's cabin (0.13%). So each refusal was right, and no rounding could have avoided it.
For the taxis it said so after 65 s, for one figure, and named 33 outputs and figures by the end. **For vans and coupes it did not:** within 265 and 325 s their twins had not yet moved the compressor by 1%.
It now prints the twin's figure beside each output that is too far.

Four of those runs then ran side by side on the fleet, once, with the six cores to themselves for most of the time. The errors of the three that finished equalled the plain loop's.

| | Van 13 | Van 37 | Coupe 22 | Taxi 15 |
| --- | --- | --- | --- | --- |
| Steps a round trip wired exactly, in their first 40 s | 1.3 | 1.4 | 1.8 | 1.4 |
| Tuned, over all 180,000 steps | **25.6** | **24.3** | **18.4** | **12.2** up to step 161,404, where we stopped it |
| Steps a round | 41 | 38 | 28 | 17 |

**The aims of 30 and 12 are missed.** The taxi was making only 1.3 when we stopped it, so its whole run would have been slower. A round took about 1.6 round trips.
The search also gains less than the rule by hand: it gave the pack 0.02 s and not 0.05 s, and the taxis' none. We did not measure all CPU against the plain loop's.

## With the default 15 minutes

The five vans of seed 90417 once more, at `361f1fe3`, on 14 busy cores. The search took under five minutes, and the check compared 1,200 to 1,700 s of three runs, which made **38 to 40 steps a round trip** by its own measure.
Two stayed within 0.25 and 0.77%. **It refused the tuning** for the third, whose compressor moved by 5%, and rightly said that last bits alone move that by 2.7%.
Pasting that `--except` line would not have been enough: the cabin's air was at 0.9%, and heading for 1%.

## Scatter, and accepting it

Four tries in four had been refused. The way out was a list of up to 45 `--except` options, another 15 minutes, and then perhaps another list. What was excepted was no longer judged at all.

We compared rules in a plain loop, on eight icy runs of seed 1: the table made by hand, its stand-in and that one's twin, over 300 to 1,200 s. A *family* is any three of four runs.

| An error above the tolerance counts as scatter if | Outcome |
| --- | --- |
| It is within 3 times the same run's twin's | This was our first choice. It passes only 3 of 8 runs at 900 s, and 2 at 1,200. Among 40 chaotic outputs, some rare event has always come in the tuned run and not in the twin. |
| It is within 3 times the most of the family's twins | From 600 s on, it passes 6 families of 24. |
| It is within 3 times the twins' worst output | Not counted. On ice that would allow any output 45%. |
| **It is within 10 times the most of the family's twins, and most such errors are within 3 times** | From 600 s on it passes 21 of 24, but at 300 s only 4 of 8. The median ratio is 1.0 to 1.8, so on the whole the tuning adds little to what last bits do. |

Those counts leave out one pump, which never moved in the stand-in, and so had no range. Twins must also break the tolerance themselves, in that run or for that output. Otherwise a finer tuning might keep it.

**Figures need the same rule.** We had meant to hold them to 0.1% regardless, but on ice last bits move `speed_error` by up to 28%. Verdicts stay strict.

| How is it accepted? | |
| --- | --- |
| An option, and a second search | Another 15 minutes, and another outcome. |
| An option that reads the saved findings | A stored format, and a check that the files are still the same. |
| **The files go to `DIR/within-scatter`, and the user submits that folder** | No state and no option. `convoy submit DIR` passes over it, so nothing is assumed. Each file lists what was accepted. |

## The fourth search

**Longer steps for thermal units gain little, and cost accuracy.** We had expected them to cut both CPU and wrong guesses. These are the cold plate, radiator, heat pump and cabin, beside the table made by hand.
Pace and CPU are from `loop_world.py`, once, on three runs of 12,000 steps. Errors are from eight dry runs in a plain loop, at full length.

| Their step | Steps a round trip | Scouts' CPU over the real units' | Runs with an output above 1% |
| --- | --- | --- | --- |
| 0.01 s | 38, 29, 36 | 8, 13, 9 | 1 |
| 0.02 s | 43, 32, 38 | 7, 11, 8 | 1 |
| 0.05 s | 42, 29, 39 | 7, 11, 8 | 3 |

A second try, of 8,000 steps, had them about 8% slower, and not faster, on about 5% less CPU. Proofs stop at the chassis's signals, and seldom at theirs. Each fan stage then switches later, which is already the largest error.
At 0.02 s the driver moves `speed_error` by 0.4 to 1%, the brakes by 0.08 to 0.2%, and the suspension its own outputs by 2.5 to 6.5%. So the costly suppliers' units keep their step, and only the pack's grows.

Each row below is from a try that we stopped, on seeds 661403 and 730519, except the last.

| What went wrong | Now |
| --- | --- |
| The recorded current allowed the pack 0.02 s at most, and on ice nothing. | Five and two times a costly unit's step are always tried. A step's gain counts the CPU that it saves in the costliest run. |
| On ice, a good move was refused for an error of 46%, where its neighbour was kept with 21%. | Trials use the rule for scatter, and the best so far counts as a twin. |
| The first move took one wheel load without the other. | It takes whole kinds of signals. |
| Judged by the slower run alone, a motor speed of 8 bits gained 12% by chance, and was kept. | The rounds of both runs are added up, and a move must gain a fifth. |
| The check backed off twice, late. It gave up the wheel loads for the compressor, and the pack's step for an energy that was 0.1% off after 170 s. The last check would have been too short to see the compressor's error again. | It backs off only if twice the time is left. In a part of a run, that takes three times the tolerance. |
| Both choosing runs had mild weather. So the heat pump's current was rounded 10 times as finely as by hand, and stopped a third of the proofs of the third run's stand-in. | Four more runs are surveyed for ranges. |
| Two of three runs had the costly pack, whose stand-ins took most of the CPU. | The third pick is the one that differs most for its CPU. |
| Fan stages were off by 0.7, 0.9, 1.0 and 1.1% in four plain loops. | A unit that gives only whole numbers gets inputs 16 times as fine. Done by hand to both controllers, that gave 0.5, 0.7, 0.9 and under 0.3%, at the same pace. A steeper rule for all creeping signals gained nothing. |

### What it wrote for unseen families

Seed 845027 was drawn after the last change to the search. The stopped tries above had used other seeds' vans, coupes and taxis, so these designs were unseen, but their kinds no longer were.
Each was tuned once, with the defaults, on a fleet at 60 ms with six cores. Neither is confirmed, as untuned runs reached only 115 s.

| | 20 vans and coupes | 10 taxis |
| --- | --- | --- |
| Took | 14 min 59 s | 14 min 41 s |
| Compared | 574 to 1,396 s | 514 to 907 s |
| Outcome | **Within the tolerance:** outputs 0.56%, figures 0.014% | **Within scatter,** for 39 outputs and 4 figures; verdicts the same |
| Wrote | 64 resolutions, and 0.05 s for the pack | 64 resolutions, and 0.02 s for the pack |

The first left only a second to spare, so the check now ends 18 s sooner. That has not been timed again.

Five later runs of those families, which were not among its files, then ran side by side on that fleet, once, at `3792174b`. The machine was busy.

| | Van 85 | Van 93 | Coupe 86 | Coupe 94, costly pack | Taxi 87 |
| --- | --- | --- | --- | --- | --- |
| Steps a round trip, over 180,000 steps | 31.7 | 30.2 | **27.5** | 22.6 | **13.9** |
| Steps a round | 49 | 46 | 42 | 35 | 19 |
| Scout steps a step | 6.4 | 6.4 | 7.3 | 7.5 | 8.3 |

**The median misses its 30.** The taxi meets its 12, though it fell to 1.4 for 20 s. All the fleet's processes, with brokers and relay, took 1,808 s of CPU. That is **8.1 times** the 224 s of the untuned plain loops,
and flattered by the costly pack, which has over half of those. Their worst errors equalled the plain loop's. We did not run `convoy reference`.

Errors at full length, in a plain loop, in %. Ten dry runs and three taxis are later runs of that seed. Six dry runs, one of each family, and a nordic one are of seed 377291, and reuse these tables.

| Runs | Worst output | By last bits alone | Worst figure |
| --- | --- | --- | --- |
| 12 dry | 0.44 to 0.85 | | Under 0.02 |
| 4 dry, whose compressors hunt | **1.8 to 2.1** | 1.5 to 3.2 | 0.02 |
| 4 icy | **16 to 21,** and 34 to 42 outputs above 1 | 16 to 22, and 32 to 42 | **0.5 to 1.6;** by last bits 0.75 to 1.6 |

**One excess is not explained by scatter.** Taxi 87's fan stage moved by 20%, and in five changes of last bits by under 9%. Scatter in three runs says little of a fourth.
