# Which scout goes when, and on what guesses

## The problem

The night needs over 105 steps a second from every run, and a lone driver loop 8 times lockstep (128 a second) for at
most 40 scout steps a step. Before the product existed, a toy vehicle with no network proved 7.8 steps a round at a window
of 256, for 33 scout steps, and never more than 13. Our first version (each group goes when it is free, paced at the mean
round trip; held guesses; a window of 32 times the gain) made **43 steps a second** on `driver` and 79 to 90 on night
vehicles, and sent 9 to 16 kB a step.

## How we measured

`bench/scout_world.py` runs the real master, agents, steppers and FMUs on a fake clock, so an option takes seconds.
We tuned on seeds 1 to 7. This is `bench/scout_rounds.py --seed 5` at fb0b6a7, where every option but the first is the package with one
thing changed. The budget with turns was then 20 rows. Cells give steps a second (scout steps by CPU; exchanges; kB on the links, all for each real step).
`driver` and `thermal` have every supplier at 60 ms, and the night's vehicles 20 to 80 ms; night-4 has the 50 µs pack.
The runs have 15,000 steps, and the cheap `thermal` 30,000. Repeats differ by about 5%, and by up to 20% for night-4.

| Option | driver | driver, 50 µs | thermal | thermal, 50 µs | night-0 | night-4 |
| --- | --- | --- | --- | --- | --- | --- |
| **The package** | 384 (14; 0.21; 2.8) | 360 (14; 0.21; 2.6) | 1356 (17; 0.10; 3.2) | 583 (15; 0.25; 2.7) | 672 (13; 0.16; 2.5) | 376 (14; 0.30; 2.6) |
| No Newton's method | 222 (15; 0.35; 3.0) | 224 (18; 0.32; 2.9) | 1356 (17; 0.10; 3.2) | 573 (15; 0.25; 2.8) | 303 (15; 0.33; 2.7) | 375 (14; 0.32; 2.8) |
| Newton's method in the second ring too | 391 (13; 0.21; 2.7) | 363 (14; 0.20; 2.6) | 1359 (17; 0.10; 3.2) | 583 (15; 0.25; 2.7) | 658 (13; 0.17; 2.5) | 348 (15; 0.32; 2.7) |
| No turns, and so no Newton's method | 201 (20; 0.99; 3.3) | 169 (22; 1.08; 3.2) | 1358 (17; 0.10; 3.2) | 586 (15; 0.24; 2.7) | 240 (17; 0.94; 2.6) | 273 (16; 0.89; 3.2) |
| The same, and each goes at once | 123 (18; 1.69; 3.2) | 119 (22; 1.72; 3.2) | 889 (19; 0.18; 3.5) | 484 (17; 0.33; 3.1) | 196 (18; 1.25; 2.5) | 242 (17; 1.15; 3.1) |
| All rounds in step | 200 (20; 0.99; 3.4) | 158 (25; 0.99; 3.4) | 1375 (16; 0.09; 3.0) | 592 (15; 0.14; 2.5) | 165 (22; 0.98; 3.0) | 156 (25; 1.00; 3.6) |
| Turns in the strongest cycle only | 179 (14; 0.38; 2.7) | 201 (16; 0.35; 2.7) | 1390 (17; 0.10; 3.2) | 581 (15; 0.25; 2.7) | 342 (14; 0.29; 2.5) | 332 (16; 0.38; 2.9) |
| A budget of 12 rows with turns | 327 (9; 0.24; 2.2) | 278 (12; 0.27; 2.1) | 1363 (17; 0.10; 3.3) | 570 (15; 0.25; 2.7) | 464 (11; 0.23; 1.9) | 272 (10; 0.46; 2.0) |
| A budget of 40 | 457 (17; 0.17; 3.9) | 388 (15; 0.19; 2.7) | 1365 (17; 0.10; 3.1) | 551 (15; 0.26; 2.7) | 771 (15; 0.14; 2.9) | 484 (15; 0.25; 2.8) |
| 70% of the window for groups in no ring | 316 (13; 0.25; 2.9) | 313 (15; 0.23; 2.6) | 1389 (17; 0.10; 3.2) | 584 (15; 0.25; 2.7) | 654 (12; 0.17; 2.3) | 385 (14; 0.31; 2.7) |
| Other groups go only as far as the ring has settled | 387 (13; 0.21; 2.7) | 367 (14; 0.20; 2.6) | 1392 (17; 0.10; 3.2) | 579 (15; 0.25; 2.7) | 699 (12; 0.16; 2.3) | 459 (13; 0.26; 2.6) |
| A horizon that moves smoothly | 396 (13; 0.20; 2.6) | 369 (14; 0.20; 2.5) | 1380 (17; 0.10; 3.2) | 578 (15; 0.25; 2.7) | 677 (13; 0.16; 2.5) | 377 (14; 0.30; 2.6) |
| Held guesses | 225 (15; 0.35; 3.2) | 231 (17; 0.32; 3.2) | 1254 (18; 0.11; 3.3) | 472 (16; 0.31; 2.9) | 483 (14; 0.22; 2.7) | 268 (16; 0.45; 3.1) |
| Rows of a longer window stay | 373 (13; 0.21; 2.9) | 333 (15; 0.22; 2.7) | 1361 (17; 0.10; 3.2) | 579 (15; 0.24; 2.7) | 654 (13; 0.17; 2.5) | 365 (15; 0.31; 2.7) |
| Wild rows stay | 400 (13; 0.20; 2.7) | 369 (14; 0.20; 2.6) | 1367 (17; 0.10; 3.2) | 568 (15; 0.25; 2.8) | 632 (13; 0.17; 2.5) | 371 (14; 0.30; 2.6) |
| Damping far from the front, instead of Newton | 107 (16; 0.71; 3.2) | 110 (21; 0.66; 3.2) | 686 (23; 0.21; 4.5) | 361 (19; 0.42; 3.7) | 180 (17; 0.57; 2.8) | 146 (17; 0.84; 3.0) |
| Anderson correction, 4 rounds deep, instead | 78 (16; 1.03; 3.0) | 60 (20; 0.98; 3.0) | 814 (22; 0.18; 4.0) | 349 (19; 0.44; 3.1) | 31 (13; 0.64; 2.5) | 14 (2; 0.17; 2.5) |
| Whole windows recomputed | 400 (16; 0.20; 2.7) | 360 (16; 0.21; 2.6) | 1326 (22; 0.10; 3.3) | 569 (19; 0.24; 2.6) | 668 (15; 0.16; 2.4) | 342 (18; 0.33; 2.8) |
| XOR and zstd instead of differences | 400 (13; 0.20; 2.6) | 361 (14; 0.20; 2.6) | 1365 (17; 0.10; 3.2) | 574 (15; 0.25; 2.4) | 676 (13; 0.16; 2.6) | 362 (14; 0.33; 2.6) |
| Whole rows instead of changes | 398 (13; 0.20; 8.6) | 357 (14; 0.21; 8.5) | 1400 (16; 0.10; 11.3) | 588 (15; 0.24; 12.5) | 672 (13; 0.16; 6.9) | 359 (15; 0.31; 10.4) |

On a real fleet, the whole `driver` run took 1,317 s before turns were built (seed 71), and 849 s after (seed 72). Newton's method and all that
came with it, on seed 805 over 30,000 steps, took `driver` from 179 steps a second at e37d0de to 494 at 6cfbf20, and from 177 to 356 with the 50 µs pack.
Scout CPU a step went from 0.79 to 0.74 ms and from 1.9 to 1.5 ms. Figures below that are not in the table are from before Newton's method, unless they are about it.

## What won

**Waiting a little.** We expected "go as soon as there is news" to beat rounds in step. At equal round trips it was 17 to 39% slower:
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

**Newton's method round the ring.** We took 13 to 16 steps a round for the driver loop's ceiling, set by its last bits. A trace of each
round's changes showed otherwise: errors ran from 1e-16 at the front to 1e-1 at the window's end, one digit for each 45 rows, and a lap removed one digit.
That is how plain iteration behaves round an integrator, whatever the precision. So the ring's groups now give step responses, and the master solves the
lap's linear model by one convolution. The ring then settles in about four laps, and the weaker cycles behind it set the pace.

- It corrects the signal with the coarsest last bit (the speed), where small corrections round to nothing. We reasoned that, and measured no other choice.
- A model is used only while it foretells the next answer better than no model does, so a wrong one costs a few laps.
- Step responses need no fitting and no model order. Cutting them from 1,024 steps to 512 changed little in three cases, and cost a fourth 16%.
- Correcting the second ring too gained nothing. Its gain follows the current, so no fixed response describes it for long.
- A longer window now costs a row few more scoutings, so the budget with turns became the general 30. Six slow vehicles gained 16% (harmonic mean)
  for 1.5 more scout steps, and two batches that were short of CPU 1 and 7%. Full runs of the cheap `driver` pay more: 26 scout steps and 5 kB, against 20 and 2.9 kB before Newton's method.

**Cutting wild rows.** With windows of 2,000, five of eight driver runs of 50,000 steps fell to one step a round, for up to a minute. A wild guess had blown up the pack's
model, and the thermal loop passed its 1e200 round and round, losing a digit or two each time. We first blamed rows left over from a longer window, and
dropping those did not end it. Now a scout's rows end a little before the first that is a million times its signal's size. Six runs of 100,000 steps then had no such fall.
The table's runs are too short to show it.

**Extrapolation.** At a fixed window of 256, orders 0, 1, 2, 4 and 6 gave 80, 83, 85, 90 and 98 steps a second. We had hoped for
twice the pace, as the first error falls by many digits. But much of a row's time in the window goes on its last bits, which no guess
can get right. The order is chosen for each signal from its differences, so a switch is held.

**Changes.** A row's difference from the round before is smooth in time, so we send the differences of that, without leading zero bytes.
That is a third of the bytes, real steps included. Rows that did not change cost half a byte a cell, so we did not also skip prefixes.
XOR with the round before, in planes of bytes through zstd, was 3% smaller on `driver` and up to 11% elsewhere. Written with numpy, it took 151 µs a window to pack and unpack, against 22.

## What lost

- **Damping** only slows the error's decay: these loops do not overshoot.
- **Anderson correction** for each group, as a plain form of preCICE's quasi-Newton method, was the worst of all. Our reading is that
  the error differs by many digits along the window, so that no one set of weights suits it, and that it stirs up rows which had settled. We tried only
  one weighting.
- **A window for each group**, as a share or up to where the ring has settled, gave nothing that held. On eight other vehicles the second made 401 steps a second, against 405.
- **A horizon that moves smoothly**, instead of with the proven front, made 417 on those, which is within the noise.

## Where a round's time goes

`bench/scout_path.py` splits it up, and docs/scouts.md has the table. Relay, sockets, agent, worker and master together add under 4 ms to a round trip of 60.
The largest part beyond the round trip is the scout's own steps, which is why we cut those, and the rounds that a row needs. What remains is the window's
choice: a costly model's window may take 1.5 round trips, because a shorter one proves less. Real steps still come before the scout's, which costs the 50 µs pack 2% of its round.

## Where a round's CPU goes

With 100 runs on 8 busy cores, a step took 418 µs in scouts, 225 in workers, 129 in agents and 108 in brokers. Without scouts it took 1,497, 1,563 and 724:
**a step with scouts costs a quarter of the CPU of one without**, since it needs so few exchanges. In a broker's profile, socket reads and writes were a
third, and all handling of hosts' messages a quarter. So we cut the number of exchanges, and left the proof in Python.
