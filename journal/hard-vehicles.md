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

## What it leaves out

- **An integer on the main cycle.** The integers here are a gear, a power limit and the brake pedal's counts. Where the whole torque
  request crosses as an integer, as in an OpenModelica vehicle that was tried, Newton made only 14.
- **Adaptive solvers in the strong cycle,** whose noise no guess gets below. Only the chiller has one.
- **Costly models.** `costly` has those, so that a slow night can be put down to convergence or to CPU, and not to both.
