# Figures: single vehicles with scouts

A record up to release 0.3.0, which is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

## What they gain

One vehicle of 16 units on a real fleet, with every supplier 60 ms away, on seeds that were not used for tuning. Each row
is one run, whose result equalled `convoy reference`. The same command first times HELICS on a ring of 16 units, which
took 62 to 69 ms a step. The machines were shared with other work, at loads of 8 to over 300: at `c97714f`, four cores of an
AMD EPYC VM, and otherwise a 32-core Xeon VM.

The command was `journal/experiments/scout_runs.py --seed 80507 --steps 180000 thermal driver`. `python -m bench vehicles` replaces it.

| Case | Commit | Seed | Steps | Seconds | Times HELICS | Scout steps a step | Scout CPU a step | Scout bytes a step |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `thermal` | `c97714f` | 80508 | 180,000 | 92 | 123 | 23 | 0.51 ms | 2.9 kB |
| | `c97714f` | 80510 | 180,000 | 105 | 109 | 23 | 0.65 ms | 3.1 kB |
| | `c97714f` | 80507 | 180,000 | 139 | 86 | 22 | 0.53 ms | 2.9 kB |
| | `6cfbf20` | 801, twice | 180,000 | 188, 179 | 66, 62 | 25 | 0.89 ms | 3.7 kB |
| `driver` | `c97714f` | 80508 | 180,000 | 282 | 40 | 25 | 0.65 ms | 5.3 kB |
| | `c97714f` | 80507 | 180,000 | 484 | 25 | 26 | 0.61 ms | 4.9 kB |
| | `6cfbf20` | 801 | 180,000 | 551 | 22 | 26 | 0.99 ms | 5.1 kB |
| `thermal:cells_fine` (50 µs) | `c97714f` | 80510 | 180,000 | 270 | 42 | 17 | 1.2 ms | 2.4 kB |
| | `6cfbf20` | 801 | 180,000 | 487 | 24 | 17 | 1.5 ms | 2.4 kB |
| `driver:cells_fine` | `6cfbf20` | 802 | 180,000 | 516 | 22 | 14 | 1.4 ms | 2.2 kB |
| | `6cfbf20` | 801 | 180,000 | 773 | 15 | 18 | 1.9 ms | 2.8 kB |
| `thermal:cells_finest` (1 ms) | `fb0b6a7` | 803 | 180,000 | 2,139 | 5.4 | 6 | 4.9 ms | 0.7 kB |
| `driver:cells_finest` | `fb0b6a7` | 803 | 180,000 | 3,583 | 3.3 | 5 | 7.2 ms | 0.6 kB |
| `thermal`, short | `6cfbf20` | 803 | 1,000 | 2.7 | 23 | 8 | 0.41 ms | 1.1 kB |
| `driver`, short | `6cfbf20` | 803 | 1,000 | 8.3 | 7.7 | 15 | 0.75 ms | 2.7 kB |
| `gainless` (2 units) | `6cfbf20` | 803 | 1,000 | 61.7 | 1.04 | 17 | 0.05 ms | 0.04 kB |

Seed 801 is the slowest that we have found.

With `--lockstep`, the gainless loop made 16.2 steps a second with scouts, and 16.3 without.

### What a round costs

Means in ms, from `journal/experiments/scout_path.py --seed 801 driver driver:cells_fine`, and `--steps 60000 thermal`, at
`6cfbf20` and a load of 30 to 60. The round trip is 60.

| Case | Groups | A round | Links, relay and sockets | Scout | Real steps | Rest of agent and worker | Master |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `driver` | the strongest cycle | 64.7 | 61.5 | 2.0 | 0.1 | 0.6 | 0.5 |
| `thermal` | all | 69.5 | 61.5 | 6.5 | 0.3 | 0.9 | 0.3 |
| `driver:cells_fine` | the 50 µs pack | 120.6 | 61.4 | 54.4 | 2.8 | 1.7 | 0.4 |

With every guess held, and none extrapolated, the examples' driver loops were 28 to 41% slower.

## What a scout costs its host

From `journal/experiments/scout_mechanisms.py` as of `e233441`, on a shared 32-core Xeon virtual machine with Python 3.11.

| | `lag3`, the smallest model | `cells` | `cells_heavy`, 50 MB of state |
| --- | --- | --- | --- |
| Instantiate and start | 0.3 ms | 0.3 ms | |
| A step within a block | 0.07 µs | 2.5 µs | |
| A call from Python for one step | 0.4 µs | 3.0 µs | |
| A scout's round, with 4 or 8 real steps | 0.17 ms for 64 steps | 1.2 ms for 256 | 17 ms for 256, at 50 µs a step |
| A scout's private memory | 1.3 MB | 1.7 MB | 9 MB; 29 MB at 1,024 steps |
