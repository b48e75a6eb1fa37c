# Figures of earlier releases

[Performance](../../docs/performance.md) has the methods, and the figures that replaced these.

## One vehicle

Steps a round trip at `63b9106`, with scout steps for each real one in brackets.

| Vehicles | Measured | Slowest | Target | Release 0.3.0 |
| --- | --- | --- | --- | --- |
| `hard`, 24 | 54 (20.5) | 32 | 40 (22); slowest 20 | 4.0 (26) |
| `driver`, 3 | 104 (16) | 94 | 90 | 22 to 40, over 180,000 steps |
| `thermal`, 3 | 150 (**10.6**) | 136 | 130 (10) | 86 to 123, likewise |
| `driver --pack cells_fine` (50 µs), 3 | 68 | 64 | 60 | 15 to 22, likewise |
| `driver --pack cells_finest` (1 ms), 1 | 8.2 | | 8 | 3.3, likewise |
| `hard --bits 32`, 8, with resolutions | 91 (10.0) | 58 | 80 (10) | |
| An OpenModelica car, exported with Euler | 91 (22) | | 80 | 16 (26) |
| With CVODE | 4.8 (23) | | 4.3 | 4.3 (30) |
| With CVODE and a drive shaft | 2.2 (20) | | 1.7 | 1.7 (31) |
| With an integer ECU | 128 (17) | | 8.8 | 8.8 (28) |
| With all of those | 9.2 (19) | | 8.6 | 8.6 |
| With CVODE; and the shaft, at `--bits 16` | 33; **65** | | 28; 70 | |

## Many runs

| What | Measured | Target | Method |
| --- | --- | --- | --- |
| 16 `hard` runs of 5,000 steps, `63b9106` against `572dd92` | 14.0 s (11.7 to 14.6) against 116 s (115 to 116): 8.3 times as fast, on 0.27 of the CPU | | `bench night --example hard --runs 16 --steps 5000 --seed 835201`; medians of three turns each, quiet |
| 48 `night` runs of 20,000 steps, likewise | 37 s (35 to 39) against 72 s (67 to 76): 2.0 times as fast, on 0.70 of the CPU | | `bench night --runs 48 --steps 20000 --seed 835202` |

## A short link

The night of 20 runs at 1 Mbit/s took 21 s at `c69487d`. It took 37 s at
`572dd92`, and 147 s without scouts (`393829d`).

## An earlier timing of the fixes of 0.5.0

On one machine, [the fixes](in-full.md#what-the-fixes-cost) made a small `night` take 1.18 times
as long and `hard` 1.13, on about 1.25 times the workers' CPU.

## Chaos runs

Two [chaos](../../docs/chaos.md) records of `production` on one machine, at `708a81d` and `eb5e659`, made 75 faults, compared 0.7 million rows and broke no rule.
Three more, at `b45c2c2` (5 brokers and seats), `3218cda` (`production`) and `2b590b3`, made 41 faults, compared 0.9 million rows and broke none.

## Nights against release 0.3.0

Most of the night's last runs are drivers with a 50 µs pack, whose scout needs a whole core. Release 0.3.0 took [9.9 minutes](../figures/separate-machines.md), on the
example's own fleet of 256 cores. No later release has been timed on that fleet, whose ten cores at `durasim` need about 10 minutes to compute their real steps once.

These were shortened. Release 0.3.0 ran on other machines and on the example's own fleet, so ratios to it include the layout's gain.

| What | Measured | Target | Runs; steps; cores; commit |
| --- | --- | --- | --- |
| `hard`, against 0.3.0, scaled from its steady pace | 8.2 min against 43: 5.3 times as fast | 5 | The batch above, against 100; 12,000; 64 |
| `hard`, with a broker machine and 5 of 86 hosts dead after 60 s | 191 s against 165: **15% longer**; the median run 6%. The longest pause was 7.8 s | 10% | 288; 60,000; 184; `63b9106` |
| `production`, against `hard` | 212 s against 170: 1.25 times as long | 1.5 | 100; 60,000; 64; `0907a6a` and `523cf74` |
| `costly`, against 0.3.0's 332 s on the same seed | 93 s: **3.6 times** as fast; 81 s on other machines at `c69487d` | 4 | 60; 6,000; 62, with 20 for the packs; `80361f2` |

## A night against the first baseline

| What | Measured | Target | Method |
| --- | --- | --- | --- |
| A shortened night of 400 runs, against the baseline `6f4c737` | 7.9 times the steps a second (7.9 to 10.1) | 3 | `bench night --steps 7000 --seed 835203`, `63b9106`, against 1,000 steps; three turns each, quiet |
