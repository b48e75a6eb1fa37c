# Which scout goes when, and on what guesses

## The problem

The night needs over 105 steps a second from every run, and a lone driver loop 8 times lockstep (128 a second) for at
most 40 scout steps a step. Before the product existed, a toy vehicle with no network proved 7.8 steps a round at a window
of 256, for 33 scout steps, and never more than 13. Our first version (each group goes when it is free, paced at the mean
round trip; held guesses; a window of 32 times the gain) made **43 steps a second** on `driver` and 79 to 90 on night
vehicles, and sent 9 to 16 kB a step.

## How we measured

`bench/scout_world.py` runs the real master, agents, steppers and FMUs on a fake clock, so an option takes seconds.
We tuned on seed 1. This is `bench/scout_rounds.py --seed 5`, where every option but the first is the package with one
thing changed. Cells give steps a second (scout steps by CPU; exchanges; kB on the links, all for each real step).
`driver` and `thermal` have every supplier at 60 ms, and the night's vehicles 20 to 80 ms; night-4 has the 50 µs pack.
The runs have 5,000 steps, and `thermal` 20,000.

| Option | driver | thermal | night-0 | night-4 |
| --- | --- | --- | --- | --- |
| **The package** | 183 (16; 0.47; 3.0) | 1172 (20; 0.12; 3.0) | 256 (14; 0.43; 2.5) | 313 (14; 0.43; 2.6) |
| No turns | 169 (28; 1.16; 3.7) | the same | 184 (19; 1.19; 2.8) | 216 (20; 1.09; 3.4) |
| No turns, and each goes at once | 88 (29; 2.33; 3.8) | 753 (23; 0.22; 3.4) | 144 (22; 1.64; 2.7) | 206 (21; 1.33; 3.2) |
| All rounds in step | 170 (28; 1.16; 3.7) | 1212 (18; 0.11; 2.8) | 139 (22; 1.14; 3.5) | 128 (29; 1.22; 4.0) |
| Turns in the strongest cycle only | 115 (18; 0.63; 2.8) | the same | 220 (15; 0.47; 2.5) | 239 (16; 0.54; 2.6) |
| A budget of 12 scout steps with turns | 141 (12; 0.59; 2.3) | the same | 183 (11; 0.57; 1.9) | 247 (11; 0.54; 2.2) |
| A budget of 40 | 198 (21; 0.43; 4.0) | the same | 255 (19; 0.43; 4.0) | 329 (18; 0.40; 3.4) |
| 70% of the window for groups in no ring | 180 (15; 0.47; 3.0) | 1193 (19; 0.12; 3.0) | 253 (14; 0.43; 2.5) | 302 (14; 0.44; 2.6) |
| Held guesses | 137 (18; 0.61; 3.5) | 1105 (20; 0.13; 3.0) | 213 (15; 0.51; 3.0) | 243 (16; 0.54; 3.2) |
| Damping far from the front | 89 (20; 0.91; 3.4) | 693 (24; 0.21; 4.2) | 135 (17; 0.79; 2.8) | 122 (19; 1.05; 3.2) |
| Anderson correction, 4 rounds deep | 39 (18; 1.70; 3.9) | 653 (25; 0.22; 3.7) | 51 (16; 1.30; 2.9) | 19 (10; 1.13; 3.4) |
| Whole rows instead of changes | 183 (16; 0.47; 9.3) | 1172 (20; 0.12; 10.7) | 256 (14; 0.43; 7.8) | 312 (14; 0.43; 8.9) |

On seed 2, 20 of the night's driver vehicles made 240 to 362 steps a second over 10,000 steps, and none lost its scouts.
On a real fleet, the whole `driver` run took 1,317 s for 30 scout steps a step before turns were built (seed 71), and 849 s for 20 after (seed 72).

## What won

**Waiting a little.** We expected "go as soon as there is news" to beat rounds in step. At equal round trips it was half as fast:
a cheap group answers a millisecond before its producer, goes without that answer, and so each hop takes two rounds. Rounds in step
lose where round trips differ. Waiting only for a producer that is due within 30% of one's own round gets the best of both.
At 60% it was a little worse for the night's drivers (148 against 167) and no better for `driver`.

**Turns.** If the three groups of driver, motor and body all go each round, three chains of guesses chase each other round the cycle,
and none helps the others. With the cycles written in by hand, one chain was as fast (174 at a window of 512) for 16 scout steps
instead of 39. The master must find the cycles by itself, though. The wiring does not say which are strong, so each scout
measures its gains by nudging its inputs, and the master takes the cycle with the highest mean gain, in which the signals' units cancel.
It finds the two that we had written in. A first threshold (1/16 a hop) also took the pack and its cooling plate for strong, and halved
`thermal`; hence 1/4 for the first cycle. Leaving a strong cycle out of the rings is costly (115 against 169), so there are no turns
where two strong cycles cross. No example has such a pair for long, so that rule's benefit is not measured. It slowed one of
the 20 vehicles above from 240 to 223.

**Extrapolation.** At a fixed window of 256, orders 0, 1, 2, 4 and 6 gave 80, 83, 85, 90 and 98 steps a second. We had hoped for
twice the pace, as the first error falls by many digits. But much of a row's time in the window goes on its last bits, which no guess
can get right. The order is chosen for each signal from its differences, so a switch is held.

**Changes.** A row's difference from the round before is smooth in time, so we send the differences of that, without leading zero bytes.
That is a third of the bytes, real steps included. Rows that did not change cost half a byte a cell, so we did not also skip prefixes.

## What lost

- **Damping** only slows the error's decay: these loops do not overshoot.
- **Anderson correction** for each group, as a plain form of preCICE's quasi-Newton method, was the worst of all. Our reading is that
  the error differs by many digits along the window, so that no one set of weights suits it, and that it stirs up rows which had settled. We tried only
  one weighting. A linear model of each group, solved round the loop by the master, might do better, and was not built.
- **A window for each group** changed nothing.
- **A horizon that moves smoothly**, instead of with the proven front, gave 92 steps a second for 49 scout steps, which is barely above the curve
  of fixed windows (80 for 48, 115 for 64). Its code was not kept.
- **Recomputing from the first changed input** was not built; see scout-mechanisms.md. A scout does skip rows when nothing changed.

## Where a round's CPU goes

With 100 runs on 8 busy cores, a step took 418 µs in scouts, 225 in workers, 129 in agents and 108 in brokers. Without scouts it took 1,497, 1,563 and 724:
**a step with scouts costs a quarter of the CPU of one without**, since it needs so few exchanges. In a broker's profile, socket reads and writes were a
third, and all handling of hosts' messages a quarter. So we cut the number of exchanges, and left the proof in Python.
