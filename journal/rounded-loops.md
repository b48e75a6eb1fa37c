# What a rounded loop needs, and who gives way

## The problem

[At full size](figures/at-full-size.md), tuned `exported` vehicles took 8.8 scout steps for each real one. That CPU set the night's pace, and then the icy runs ended it.

Unless it says otherwise, a figure is from `experiments/loop_world.py` at 60 ms: the geometric mean of five tuned vehicles, two of them on ice, over 20,000 steps, once, on a busy machine. A mean moves by about 4% for no reason.

## A shallower window

| | Steps a round trip | Passes | Scouts' and units' µs a step |
| --- | --- | --- | --- |
| 16 rounds deep, as before | 28.3 | 9.2 | 994 |
| 9 deep, with the reach cut in proportion | 28.6 | 7.1 | 813 |
| 6 deep; 4 deep | 25.6; 22.6 | 5.9; 5.1 | 733; 664 |
| 9 deep, with one block in 2 probed; one in 4 | 28.8; 28.0 | 6.7; 6.6 | 738; 707 |

A nudged step costs an adaptive solver more than a plain one, so fewer probes save more CPU than passes.

We nearly took the last line. On a fleet it cost `hard` vehicles with 14 bits a quarter of their pace, and with 32 bits an eighth. Their proof keeps up with Newton's method, so the reach sets their pace.
In `exported`, solvers' noise holds the proof back while finished guesses pile up.

| Reach, as a share of an unrounded loop's | 0 | 0.3 | **0.5** | 1 | 1, or 0.3 once guesses pile up |
| --- | --- | --- | --- | --- | --- |
| `exported`: pace, passes | 27.5, 5.9 | 28.3, 6.5 | 28.5, 6.8 | 26.8, 7.4 | 27.1, 6.8 |
| Ten rounded `hard`: the same | | 58, 5.4 | 65, 6.0 | 79, 6.9 | 75, 6.5 |

**We kept the old reach, and probe every other block. The depth now follows the bits that resolutions leave:** 30 rounds for all 53, and 8.5 for 15 or fewer.
That takes `exported` from 9.2 passes to 6.8, and saves a fifth of that CPU. Rounded `hard` vehicles lose 5% of their pace by the probes. The last column would suit both, but is one more rule.

The [closing timings](figures/closing-timings-0.6.0.md) then found vehicles with 32 bits no faster than exact ones. So the reach now grows from half at 16 bits to all at 32.
Five such vehicles make 69 for 61, and five that `convoy tune` had tuned 32 for 31. No fleet has timed that.

## Why the pace stays near 40

A trace of each answer against its guess showed dense noise, of about 0.03 of a resolution in the chassis. It is drawn afresh from the first changed input on. And the main cycle passes through a bus signal, whose every flip moves the next.

| Option | Pace | Why |
| --- | --- | --- |
| As it is | 28.7 | |
| Average the noise out over passes | 26.3 | We expected 25% fewer flips. But a guess that changes more often makes its readers draw their noise afresh too. |
| Four times coarser wheel loads; wheel speeds; everything | 29.6; 29.8; 34.3 | No one wire is to blame. |
| Nudges of 0.1% of a range; 3% | 25.3; 28.4 | |
| Smoother nudges | 27 | |
| Carry a model's steady state over to the next block's model | 26 to 27 | Blocks' models differ in order, so we thought that slow deviations were lost there. |
| Keep the last model where a fit fails | 26 | |

Those are in `experiments/better_fits.patch`. The chassis's fits did have two plain faults. It has seven pins, and a model could have six. And a pin near 0, such as a brake, got a thirtieth of the usual nudge,
so its gain of -1.4 came out anywhere from -140 to 240. **Models now have eight terms, and a nudge is always a share of the pin's range.** The gains came right, and `exported` went no faster.
But the slowest trucks did: twenty new ones made a median of 54 and at least 40, where [forty others](last-bits-foretold.md#200-unseen-vehicles) had made 47 and 30. `hard`, the controls and the plants stayed within 2%.

On ice, traction control and anti-lock valves switch every few steps, and each switch takes several rounds to place. Five whole icy runs made 18 to 22, and no stretch of 2,000 steps under 4.

## Tries by chance

In a night of 400 `hard` runs, six or seven had adopted a shallower window by chance, and the last two were among them. A vehicle's pace wanders by more than a setting changes it.
Now only a loop that last bits slow makes [tries](tuning-a-loop.md).

## Giving way

`experiments/giving_way.py` runs the real rules on a night that is only a fluid. These are the last run's seconds, as means of three seeds.

| Cores for each run | 0.3 | 0.4 | 0.5 |
| --- | --- | --- | --- |
| Nobody gives way | 1,666 | 1,412 | 1,271 |
| Below 70% of the last run's time, by the pace of the last 5 s, as before | 1,500 | 1,300 | 1,210 |
| **Below 85%, by that or the run's mean pace, whichever is slower** | 1,464 | 1,280 | 1,207 |

So little is left to gain there. An icy run needs about 10,000 rounds, which at 95 ms is 16 minutes on idle machines.

Exchanges take as much of an `exported` night's CPU as the models do. Letting weak groups rest saved none, as it took more rounds. Letting every group rest unless it holds up the proof
saved a fifth of the models' CPU and a quarter of the exchanges, for 30% of the pace. A run that gives way has that pace to spare, so **it now rests its groups so, and reaches less far.**
A small fleet could not confirm that gain. Eighteen runs of 9,000 steps on five cores, in turns, took 279 to 305 s of CPU without it and 267 to 307 with it. The batch took 87 to 89 s, and 88 to 91,
as one icy run ended it alone.

`heavy_groups_rest.patch` no longer gains with today's reach: on five cores, `hard` took 126 s of CPU for 108, and `night` 117 for 114, once each. Nor does the short reach of crowded loops save `hard` any CPU, as its rounds cost what its passes save.

## 200 vehicles at full length

These are all 200 of `experiments/other_vehicles.py` with the seed `release`, for 180,000 steps at 60 ms, once, at `370c3fd6` on a very busy machine. No window's rows disagreed with the real units'.
The seed was new, but **the generator is no longer unseen:** its trucks decided the size of nudges, above. It was written for 30,000 steps.

| 40 of each | Electric cars | Hybrids | Trucks | Diesel buses | Series-hybrid buses | All |
| --- | --- | --- | --- | --- | --- | --- |
| Median | 119 | 109 | 51 | 106 | 106 | **104** |
| Slowest | 70 | 82 | 38 | 87 | 78 | **38** |

One truck misses the aim of 40, and the next makes 42. The median vehicle takes 17 passes.
