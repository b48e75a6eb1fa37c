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

On one machine, [the fixes](../../docs/performance.md#what-the-fixes-cost) made a small `night` take 1.18 times
as long and `hard` 1.13, on about 1.25 times the workers' CPU.

## Chaos runs

Two [chaos](../../docs/chaos.md) records of `production` on one machine, at `708a81d` and `eb5e659`, made 75 faults, compared 0.7 million rows and broke no rule.
Three more, at `b45c2c2` (5 brokers and seats), `3218cda` (`production`) and `2b590b3`, made 41 faults, compared 0.9 million rows and broke none.
