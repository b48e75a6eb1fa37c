# Hard vehicles

The `night` example took 9.9 minutes, and a night written without sight of the design took 28.7 on the same machines.
The example's loops are kind: one short strong cycle, and smooth signals. A design tuned on them alone would be tuned on
the wrong thing, so `hard` was fixed before the work on scouts began, and tests hold it to its description.

## How hard

The yardstick was six vehicles that had been wired for the first experiment with Newton's method: long cycles, stops, sag,
a bus, a shaft and a rough road. `hard` has new models with the same traits, draws their parameters, mixes the traits, and
adds two kinds with integer signals. Both sets went through that experiment's simulator, which runs the real FMUs with no
network, for 20,000 steps. Steps a round, as geometric means:

| Vehicles | Plain relaxation | Newton | Newton's range |
| --- | --- | --- | --- |
| The six | 5.0 | 41.6 | 26 to 58 |
| The first 24 of `hard`, seed 1 | 5.0 | 41.4 | 24 to 68 |

That was the first draft, and nothing was adjusted afterwards. By kind, over three vehicles each, Newton made 47 to 68 on `hops`,
48 to 61 on `stops`, 38 to 46 on `sag`, 34 to 54 on `bus`, 35 to 41 on `shaft`, 24 to 26 on `rough`, 41 to 45 on `gears` and 30 to 39 on `counts`.

## What 0.3.0 makes of them

At `572dd92`, one run each, with every result equal to the reference. `python -m bench vehicles` gave 4.0 steps a round trip (2.7 to 4.7)
for 26 scout steps a step, where the six had made 3.9 for 28. On separate AMD EPYC virtual machines, by `python -m bench deployed`, seed 5101:

| Batch | Cores | Time | Median run | Slowest 1% | Scout bytes | CPU in real steps; in scouts |
| --- | --- | --- | --- | --- | --- | --- |
| 100 runs of `hard`, 12,000 steps | 64 | 270 s | 187 s | 256 s | 4.7 GB | 90; 1,206 s |
| `costly`, 6,000 steps | 65, of which 20 for the packs | 332 s | 114 s | 306 s | 1.2 GB | 120; 1,430 s |

Scaled to full length, those are 67 minutes and 2.8 hours. Both overstate, as they multiply a slow first 30 s and the slowest run's worst
stretch of road. No supplier's machines were half busy. We had expected CPU to limit `costly`, but its packs' supplier was 20% busy: the last
three minutes went to the runs with 1 ms packs, whose scouts each have one core.

## What it leaves out

- **An integer on the main cycle.** The integers here are a gear, a power limit and the brake pedal's counts. Where the whole torque
  request crosses as an integer, as in an OpenModelica vehicle that was tried, Newton made only 14.
- **Adaptive solvers in the strong cycle,** whose noise no guess gets below. Only the chiller has one.
- **Costly models.** `costly` has those, so that a slow night can be put down to convergence or to CPU, and not to both.

## The kinds

The driver's wish crosses five or six companies before it comes back as speed. Further cycles run through the voltage and the
brakes. Run 0 is of the first kind below, run 1 of the second, and so on. A scenario's first line lists all its traits.

| Kind | What it adds |
| --- | --- |
| `hops` | Nothing. |
| `stops` | Ramps, hard braking and standstill, as do all below but `shaft`. |
| `sag` | Torque is cut as the voltage falls. |
| `bus` | Signals are sampled every 2 or 5 steps. |
| `shaft` | An elastic drive shaft. |
| `rough` | Random jolts, a 50 ms control task and a coarse sensor. |
| `gears`, `counts` | An integer gear; a brake pedal and a power limit as integers. |
