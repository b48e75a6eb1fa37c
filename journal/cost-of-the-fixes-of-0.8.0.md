# What the fixes of 0.8.0 cost, and what their testers found

## Speed

`6094b77d` (the new step path, before these fixes) against `911bb6aa`, in turn, three times each, on an idle AMD EPYC with 32 cores. Every checked row equalled its reference.

| | Before | After |
| --- | --- | --- |
| `bench night --runs 12 --steps 5000 --seed 4711` | 10.3, 10.2, 9.9 s | 10.4, 10.0, 10.1 s |
| `bench lockstep ring --runs 32 --round-trip-ms 2 --settle-s 2 --window-s 6`: the median run's steps a second | 248, 250, 249 | 272, 265, 283 |
| Its CPU a step | 676, 407, 422 µs | 391, 483, 361 µs |

So plain runs lost nothing that this can show. No fix was timed alone, and neither benchmark has an open model.
Two costs are known from single runs: [the solver's](solver-traces.md) small exports take up to twice the CPU, and [narrower bands](narrower-bands.md) took up to 16% of a coupled run's steps a round.

The later fixes, of openings, votes, disks and probes: `793d8a23` against `6569ced9`, in the same way.

| | Before | After |
| --- | --- | --- |
| `bench night --runs 12 --steps 5000 --seed 6113` | 9.0, 8.6, 8.9 s | 8.9, 8.5, 8.2 s |
| `bench night --example hard --runs 24 --steps 10000 --seed 6114` | 19.6, 19.1, 18.9 s | 19.7, 22.6, 18.2 s |

The ranges overlap. Neither has an open model or Convoy's solver, whose costs stand with their bugs.

## Fixes breed bugs

Each batch of fixes got a tester who had written none of it, for up to 30 minutes.

| Fixes | Finds | Caused or exposed by the fixes |
| --- | --- | --- |
| Units' memory | 2 | 0 |
| Scenarios' layers | 8 | 4 |
| The solver | 4 | 3 |
| Clocks | 6 | 3 |
| `recover`, expiry and `give-up` | 4 | 2 |
| Bands and lost scouts | 7 | 1 |
| Hidden outages and damaged heads | 3 | 0 |
| The second fixes to the solver, layers and clocks | 6 | 5 |

All those batches had passed their own tests and the scripts of the bugs that they fixed. Most new bugs showed by running the same input on 0.7.0, so that is the first thing to try on a fix.
