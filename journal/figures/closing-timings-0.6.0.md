# Figures: the closing timings of 0.6.0

The machines were virtual, with 32 AMD EPYC cores, and ran nothing else. All seeds were new, and every result with a figure here equalled `convoy reference`, but for the batches behind `status`, which were not checked.
Cells list the turns in order. **Missed targets are in bold.** Fixes after `49b32670` were not timed.

## Against release 0.5.0

`7736882` and `49b32670` took turns, the release first, with seeds 185041 to 185043 and 3 brokers: `python -m bench release --seed S --convoy PROGRAM`.
Over a turn, the virtual cores waited 2, 6 and 19 s for real ones under 0.5.0, and 9, 4 and 38 s under 0.6.0.

Both ran the same files, and each was checked by its own `reference`. So that 0.5.0 could run them, three things differ from the examples.
`exported` has `sample_steps` for `period`, and no `unconfined`; it is wired exactly, as a tuning needs units' steps. The campaign's cases are drawn beforehand, into a file each.
The exported vehicles' first 300 steps take only 3 to 5 s, which flatters so short a run.

| `night`, 12 runs of 16,000 steps | 0.5.0 | 0.6.0 | Ratios |
| --- | --- | --- | --- |
| The batch, s | 18.2, 21.1, 18.5 | 17.9, 22.1, 19.2 | 0.98, 1.05, 1.04 |
| The median run, s | 12.1, 12.4, 10.5 | 12.5, 12.6, 11.7 | 1.03, 1.02, 1.11 |
| The slowest run, s | 17.7, 20.7, 18.1 | 17.4, 21.7, 18.7 | 0.98, 1.05, 1.03 |
| CPU of the whole machine, s | 181.6, 180.9, 161.3 | 179.0, 185.7, 170.5 | 0.99, 1.03, 1.06 |
| Brokers | 16.4, 14.2, 13.9 | 19.0, 19.4, 19.0 | 1.16, 1.37, 1.37 |
| Agents | 16.8, 15.7, 14.6 | 16.7, 17.6, 17.4 | 0.99, 1.12, 1.19 |
| Workers and scouts | 141.9, 145.3, 127.3 | 136.8, 141.4, 126.6 | 0.96, 0.97, 0.99 |
| Suppliers' links, MB | 187.6, 199.7, 161.1 | 112.2, 120.6, 94.6 | 0.60, 0.60, 0.59 |
| Brokers' disks, MB | 106, 100, 97 | 105, 103, 100 | 0.99, 1.03, 1.03 |
| One pass of the models, CPU s | 15.83, 15.27, 14.98 | 18.35, 17.60, 18.17 | 1.16, 1.15, 1.21 |
| Of the costliest group | 5.31, 4.69, 5.19 | 5.50, 4.90, 5.82 | 1.04, 1.04, 1.12 |

| `hard`, 12 runs of 16,000 steps | 0.5.0 | 0.6.0 | Ratios |
| --- | --- | --- | --- |
| The batch, s | 38.6, 33.5, 38.3 | 25.5, 27.8, 26.2 | 0.66, 0.83, 0.68 |
| The median run, s | 25.2, 21.9, 23.2 | 20.2, 19.7, 21.7 | 0.80, 0.90, 0.94 |
| The slowest run, s | 38.2, 33.1, 37.8 | 25.1, 27.4, 25.7 | 0.66, 0.83, 0.68 |
| CPU of the whole machine, s | 254.5, 229.6, 256.2 | 229.3, 227.0, 253.6 | 0.90, 0.99, 0.99 |
| Brokers | 30.5, 24.1, 30.6 | 29.8, 30.2, 35.9 | 0.98, 1.25, 1.17 |
| Agents | 32.8, 25.4, 32.0 | 28.0, 29.0, 34.2 | 0.85, 1.14, 1.07 |
| Workers and scouts | 178.5, 170.1, 180.7 | 160.4, 157.4, 170.2 | 0.90, 0.93, 0.94 |
| Suppliers' links, MB | 369.1, 389.2, 393.5 | 273.5, 285.0, 281.8 | 0.74, 0.73, 0.72 |
| Brokers' disks, MB | 111, 110, 112 | 113, 110, 113 | 1.02, 1.00, 1.01 |
| One pass of the models, CPU s | 8.78, 8.75, 9.32 | 11.66, 11.54, 13.04 | 1.33, 1.32, 1.40 |
| Of the costliest group | 0.24, 0.23, 0.25 | 0.25, 0.26, 0.27 | 1.04, 1.13, 1.08 |

| `exported`, 8 runs of 700 steps | 0.5.0 | 0.6.0 | Ratios |
| --- | --- | --- | --- |
| The batch, s | 31.7, 38.4, 33.4 | 32.1, 37.7, 34.7 | 1.01, 0.98, 1.04 |
| The median run, s | 26.3, 26.0, 27.0 | 27.1, 25.3, 26.7 | 1.03, 0.97, 0.99 |
| The slowest run, s | 31.1, 37.7, 32.8 | 31.3, 37.0, 33.8 | 1.01, 0.98, 1.03 |
| CPU of the whole machine, s | 130.9, 144.6, 142.4 | 144.7, 160.1, 173.1 | 1.11, 1.11, 1.22 |
| Brokers | 19.3, 18.8, 21.1 | 22.2, 23.9, 28.0 | 1.15, 1.27, 1.33 |
| Agents | 24.2, 24.1, 25.6 | 23.2, 24.8, 28.7 | 0.96, 1.03, 1.12 |
| Workers and scouts | 77.3, 90.9, 85.5 | 88.8, 99.9, 103.0 | 1.15, 1.10, 1.20 |
| Suppliers' links, MB | 159.1, 196.7, 170.5 | 178.0, 197.4, 175.5 | 1.12, 1.00, 1.03 |
| Brokers' disks, MB | 55, 56, 56 | 56, 56, 56 | 1.02, 1.00, 1.00 |
| One pass of the models, CPU s | 1.46, 1.40, 1.56 | 5.34, 3.60, 5.04 | 3.66, 2.57, 3.23 |
| Of the costliest group | 0.35, 0.31, 0.39 | 0.40, 0.38, 0.57 | 1.14, 1.23, 1.46 |

| `campaign`, 100 runs of 2,000 steps | 0.5.0 | 0.6.0 | Ratios |
| --- | --- | --- | --- |
| The batch, s | 94.3, 90.6, 96.6 | 32.3, 34.2, 26.7 | 0.34, 0.38, 0.28 |
| The median run, s | 17.8, 17.5, 21.1 | 15.2, 16.1, 12.8 | 0.85, 0.92, 0.61 |
| The slowest run, s | 93.7, 90.0, 96.1 | 31.8, 33.7, 26.3 | 0.34, 0.37, 0.27 |
| CPU of the whole machine, s | 1091.6, 1042.4, 1132.9 | 476.1, 469.3, 509.8 | 0.44, 0.45, 0.45 |
| Brokers | 61.5, 51.2, 63.2 | 28.2, 27.5, 26.7 | 0.46, 0.54, 0.42 |
| Agents | 41.1, 33.5, 42.2 | 20.8, 20.0, 20.1 | 0.51, 0.60, 0.48 |
| Workers and scouts | 961.2, 934.7, 999.9 | 415.8, 410.4, 454.5 | 0.43, 0.44, 0.45 |
| Suppliers' links, MB | 89.6, 87.0, 90.4 | 34.5, 34.9, 36.2 | 0.39, 0.40, 0.40 |
| Brokers' disks, MB | 100, 99, 100 | 93, 92, 92 | 0.93, 0.93, 0.92 |
| One pass of the models, CPU s | 62.69, 60.70, 67.83 | 63.44, 62.59, 68.89 | 1.01, 1.03, 1.02 |
| Of the costliest group | 0.71, 0.70, 0.71 | 0.71, 0.70, 0.72 | 1.00, 1.00, 1.01 |

| `chain`, 180,000 steps | 0.5.0 | 0.6.0 | Ratios |
| --- | --- | --- | --- |
| The batch, s | 4.9, 5.0, 5.1 | 5.2, 5.1, 5.2 | 1.06, 1.02, 1.02 |
| The median run, s | 4.5, 4.6, 4.7 | 4.7, 4.7, 4.8 | 1.04, 1.02, 1.02 |
| The slowest run, s | 4.5, 4.6, 4.7 | 4.7, 4.7, 4.8 | 1.04, 1.02, 1.02 |
| CPU of the whole machine, s | 8.4, 8.6, 9.4 | 10.1, 9.5, 8.6 | 1.20, 1.10, 0.91 |
| Brokers | 1.3, 1.5, 1.5 | 1.7, 1.5, 1.6 | 1.31, 1.00, 1.07 |
| Agents | 2.9, 3.0, 3.2 | 2.9, 2.7, 2.2 | 1.00, 0.90, 0.69 |
| Workers and scouts | 2.4, 2.5, 2.9 | 3.0, 2.8, 2.7 | 1.25, 1.12, 0.93 |
| Suppliers' links, MB | 9.2, 9.2, 9.3 | 6.4, 6.4, 6.1 | 0.70, 0.70, 0.66 |
| Brokers' disks, MB | 38, 38, 39 | 41, 41, 41 | 1.08, 1.08, 1.05 |
| One pass of the models, CPU s | 0.43, 0.45, 0.45 | 0.73, 0.64, 0.70 | 1.70, 1.42, 1.56 |
| Of the costliest group | 0.03, 0.03, 0.03 | 0.05, 0.05, 0.05 | 1.67, 1.67, 1.67 |

In `death`, a lone 1 ms model without `exact_state` loses its host near step 18,200 of 27,000. Pauses are as `convoy status` shows them, so to about 0.3 s, and include the usual half second between savings.

| Its supplier's second host | 0.5.0: the pause; the run, s | 0.6.0 |
| --- | --- | --- |
| Starts a few seconds before | 22.7, 24.9, 25.4; 77.7, 82.7, 83.9 | 4.5, 5.0, 4.6; 50.1, 48.1, 48.8 |
| Was there all along | 4.1, 4.2, 4.3; 58.5, 61.1, 63.5 | 5.3, 5.2, 4.6; 64.4, 64.6, 64.5 |

**Slower than 0.5.0** are that last line, the chain, two turns of `night`, brokers' CPU except in the campaign, and the CPU of `exported`.
In 0.5.0 the early second copy stands in when there is a host for it, so images gain only where there is none. We did not look for why that run takes 15 s longer than the other in 0.6.0.

A trial turn at `c145fa23` (seed 18510), before that day's work on speed, took 20.7 s against 20.1 for `night`, 25.8 against 32.4 for `hard`, 5.5 against 5.1 for the chain, and 110 against 117 for 200 `campaign` runs. So the campaign's gain came after it.

### Against the rooflines

The CPU's roofline is one pass of the models, by 0.5.0's hosts, whose measure is the lower. The time's is that over 32 cores, or the costliest group's pass, or for the chain its 16 round trips, whichever is longest.
It grants a loop perfect guesses, so no exact coupling can come near it where guesses fail. These are medians. We have no roofline for bytes.

| | Time's roofline, s | 0.5.0 over it | 0.6.0 | CPU's roofline, s | 0.5.0 over it | 0.6.0 |
| --- | --- | --- | --- | --- | --- | --- |
| `night` | 5.19 | 3.6 | 3.7 | 15.27 | 11.8 | 11.7 |
| `hard` | 0.27 | 139.6 | 95.5 | 8.78 | 29.0 | 26.1 |
| `exported` | 0.35 | 95.4 | 99.1 | 1.46 | 97.5 | 109.7 |
| `campaign` | 1.96 | 48.1 | 16.5 | 62.69 | 17.4 | 7.6 |
| `chain` | 0.96 | 5.2 | 5.4 | 0.45 | 19.1 | 21.1 |
| `death`: the run whose second host starts late | 33 | 2.5 | 1.5 | | | |
| The other | 33 | 1.8 | 1.9 | | | |

No 0.6.0 batch kept more than 20 of the 32 cores busy on average, and the vehicles' at most 10.

## Against the baseline

`bench night --runs 24 --steps 1000 --brokers 3`, with seeds 185021 to 185023, in turns, the [baseline](../baseline.md) first and with `--no-scouts`. Start-up weighs far more on the quicker one.
The first turn was disturbed, here and beside HELICS: the cores waited 87 and 361 s in it, and at most 17 s in the others.

| | `6f4c737` | `2c332a59` | Times better |
| --- | --- | --- | --- |
| The batch, s | 75.8, 75.0, 74.9 | 6.2, 6.8, 5.9 | 12.2, 11.0, 12.7 |
| The slowest 1% of runs, s | 75.0, 74.4, 74.3 | 5.5, 6.2, 5.3 | 13.6, 12.0, 14.0 |
| CPU of the whole machine, s | 262, 255, 255 | 60, 56, 57 | 4.4, 4.6, 4.5 |
| Suppliers' links, GB | 0.06 each | 0.02 each | about 3 |

## Beside HELICS

`bench peers` at `2c332a59`, with the same seeds. The chain had the machine to itself. The ring had ten cores, while other fleets ran on the rest.

| | Convoy | HELICS 3.6.1 | Target |
| --- | --- | --- | --- |
| Ring of 1,000 steps without scouts, s | 64.18, 63.29, 63.07 | 63.42, 63.34, 63.23 | |
| Round trips a step; the roofline is 1 | **1.070, 1.055, 1.051** | 1.057, 1.056, 1.054 | at most 1.05 |
| The same once placed, as HELICS's leave out start-up | 1.045, 1.035, 1.032 | | |
| With scouts, which its linear units flatter, s | 3.13, 2.18, 2.25 | | |
| Chain of 180,000 steps, s | 5.55, 5.74, 5.23 | 61.91, 52.35, 55.41 | at most 10 |

[0.4.0](closing-timings.md#beside-helics), which computed runs once, took 1.03 round trips and 4.0 to 4.3 s.

## One vehicle

`bench vehicles ... --seed 185051` at `49b32670`, once each. Steps a round trip, with scout steps for each real one in brackets. `63b9106` had other seeds and another machine, so these are no paired timings.

| Vehicles | Cores; at once | `49b32670` | Slowest | `63b9106` | Slowest | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `hard`, 24 | 24; 6 | 59.8 (16.2) | 49.3 | 54 (20.5) | 32 | 40 (22) |
| `driver`, 3 | 12; 3 | 91.9 (12.9) | 87.0 | 104 (16) | 94 | 90 |
| `thermal`, 3 | 12; 3 | **120.6 (10.6)** | 111.8 | 150 (10.6) | 136 | 130 (10) |
| `driver --pack cells_fine`, 3 | 24; 3 | **56.5** (17.2) | 55.5 | 68 | 64 | 60 |
| `hard --bits 32`, 8 | 24; 8 | **58.5** (7.5) | 45.2 | 91 (10.0) | 58 | 80 (10) |
| `driver --pack cells_finest`, 1 | 8; 1 | none | | 8.2 | | 8 |

The last was cut off by our limit of 330 s, which had to cover its start and its check too, and its figure was not kept. Resolutions of 32 bits now gain nothing over exact wiring. We did not look for the cause.

## Takeover

`bench takeover --faults 3`: 400 runs of 5,000 steps, which fill the machine. Cells are the runs that the broker led, then the median and worst seconds until a new step is saved, then until a client is shown it.

| Commit, seed | Killed | Cut off | Paused | Runs taken over with no fault |
| --- | --- | --- | --- | --- |
| `49b32670`, 185052 | 33: 1.01, 1.27; 2.07, 2.07 | 31: 1.54, 2.76; 2.99, 3.67 | 11: 1.08, 1.43; 1.47, 1.59 | 2 |
| `49b32670`, 185053 | 34: 1.10, 1.41; 1.95, 1.95 | 37: 1.14, 4.04; 1.73, 4.94 | 30: 1.60, 1.91; 2.36, 2.36 | 1 |
| `1859b35e`, 185031 | 21: 0.84, 0.98; 1.22, 1.22 | 4: 1.10, 1.27; 1.40, 1.40 | 3: 1.04, 1.04; 1.20, 1.20 | 0 |
| `1859b35e`, 185032 | 16: 0.83, 1.08; 1.08, 1.80 | 12: 1.01, 1.43; 1.43, 1.58 | 6: 0.99, 1.11; 1.28, 1.28 | 0 |
| `1859b35e`, 185033 | 2: 0.45, 0.45; 0.51, 0.51 | 1: no new step | 0 | 4 |

The last three had `--cut-supplier` too, so their batches were nearly over by then, and the manual leaves them out. Their six cuts showed as `stalled` after a median of 3.2 to 3.6 s, and at worst 4.5.
Once healed, runs saved after medians of 3.45, 3.27, 3.38, 2.00, 2.62 and 1.59 s, and at worst after **5.19, 5.17,** 4.32, **5.24, 6.99** and 4.36 s, for a target of 5. At `80361f2` the worst was 4.1.

## `convoy status`

The median and the worst of 15 calls, in seconds, on an idle `night` fleet whose batch has ended. The target is 0.3, of which [imports take 0.2](../portable-client.md).

| Runs | `7736882` | `1859b35e` |
| --- | --- | --- |
| 12 | 0.27, 0.37; 0.24, 0.26; 0.24, 0.28 | 0.28, 0.33; 0.26, 0.38; 0.27, 0.35 |
| 400 | 0.36, 0.41 | **0.32,** 0.37 |

## The upgrade

A `demo` fleet of `7736882` was stopped with one run finished and two under way, and started by `2c332a59`. All three results had the bytes of 0.5.0's `reference`. The changelog's other steps were not tried here.
