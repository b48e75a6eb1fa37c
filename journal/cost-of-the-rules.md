# What the rules of 0.7.0 cost

We feared that [waiting for two copies](two-copies.md) would slow every run. Without faults it did not. A host's late death costs more where the model must replay.

Two commits took three turns each, the earlier first, on 32 virtual cores that did nothing else. Each ran its own benchmarks, on a new seed. Cells list the turns in order.
Every result with a figure here was checked. The floors are one pass of all groups, and of the costliest, in CPU seconds by the later commit's hosts. Two copies need twice the first.
Hosts' CPU is that of agents, workers and scouts.

## All together: 43f5ffa3 (0.6.0) and 5977bb0a

By `python -m bench release --seed 270201`. Over a turn, the virtual cores waited 75, 3 and 9 s for real ones under 0.6.0, and **364,** 19 and 2 s under 5977bb0a.

| Batch | Measure | 0.6.0 | 5977bb0a | Floor |
| --- | --- | --- | --- | --- |
| `chain` | Seconds | 5.3, 5.4, 5.6 | 5.1, 4.8, 5.3 | 0.05 |
| | Brokers' CPU | 1.7, 1.6, 2.0 | 1.4, 1.4, 1.6 | |
| | Hosts' CPU | 5.3, 5.9, 6.9 | 5.5, 5.1, 6.0 | 0.72 |
| `night --runs 8 --steps 12000` | Seconds | 16.8, 17.6, 16.7 | 15.7, 15.3, 16.3 | 0.99 |
| | Brokers' CPU | 10.9, 11.8, 12.5 | 10.9, 9.8, 12.5 | |
| | Hosts' CPU | 79, 84, 84 | 85, 80, 91 | 6.7 |
| `campaign --runs 24` | Seconds | 12.1, 10.9, 11.7 | 14.9, 12.4, 11.6 | 0.71 |
| | Brokers' CPU | 9.5, 7.7, 8.2 | 10.5, 7.8, 7.1 | |
| | Hosts' CPU | 119, 109, 113 | 132, 116, 113 | 16.4 |
| `death --steps 18000`, with a second host all along | Pause in seconds | 2.1, 6.7, 3.1 | 4.0, 3.6, 4.2 | |
| | The run's seconds | 33, 36, 36 | 48, 39, 34 | 32, 30, 26 |
| With one that has just come | Pause in seconds | 5.1, 4.0, 5.5 | 4.8, 3.8, 4.1 | |
| | The run's seconds | 34, 31, 37 | 48, 39, 34 | 32, 29, 26 |

The median `chain` and `night` take 6 to 7% less time, and `campaign` 6% more. Only the ranges of `night` are apart.

### A late death

Seconds until a step is saved that the lost copy had not taken, by `python -m bench images late --at 15000 --steps 60000`. A step takes 0.8 ms, and a silent host is given 4 s.
These four and `death` ran side by side. Unless `--second` is given, the other host starts just before the death.

| Model | 0.6.0 | 5977bb0a | Floor |
| --- | --- | --- | --- |
| Pure (`--pure`) | 5.6, 5.7, 5.3 | 6.5, 5.7, 6.6 | 4 |
| Not pure, with a second host all along (`--second`) | 6.5, 5.5, 6.6 | 6.9, 7.0, 7.3 | 4 |
| Not pure | 14.3, 14.0, 15.0 | **19.4, 18.6, 18.4** | 12 for the replay |
| Pure, without snapshots (`--pure --replay`) | 14.2, 14.2, 14.4 | **20.1, 20.1, 19.9** | Likewise |

The last two take 30 and 42% longer. We did not profile them, but the runs' records suggest why. In the third row, the replay now ends at steps 16,600 to 17,700 and not 15,700,
and 4 s of silence plus that replay make 17.5 to 19 s. 0.6.0 had a standby copy that began during the silence. In the fourth, the lost copy had come to step 20,000 and not 16,200, which is 3 s more to compute.

A fleet always shares a vault among a supplier's hosts. The last row only stands in for hosts without one.

## Two copies alone: 1164d261 and c632a401

That range holds 8b1877ff and its one fix, c632a401, and nothing else. The seed was 270202, and the cores waited at most 14 s in a turn.

| Batch | Measure | Before | After | Floor |
| --- | --- | --- | --- | --- |
| `chain` | Seconds | 5.9, 6.4, 6.1 | 5.3, 4.9, 5.1 | 0.06 |
| | Brokers' CPU | 1.8, 2.1, 2.1 | 1.8, 1.6, 1.6 | |
| | Hosts' CPU | 6.0, 6.9, 7.1 | 6.4, 6.3, 5.9 | 0.84 |
| `night --runs 4 --steps 8000` | Seconds | 9.4, 9.5, 8.9 | 8.9, 8.6, 8.7 | 0.13 |
| | Brokers' CPU | 5.9, 5.7, 5.7 | 5.5, 4.9, 5.1 | |
| | Hosts' CPU | 29, 30, 29 | 31, 29, 29 | 1.9 |
| `campaign --runs 12` | Seconds | 10.8, 11.5, 10.4 | **No result,** 11.0, 8.6 | 0.68 |
| | Brokers' CPU | 5.4, 5.3, 5.0 | 4.9, 4.3 | |
| | Hosts' CPU | 62, 60, 60 | 64, 57 | 7.7 |

**The first `campaign` at c632a401 printed nothing before its turn was cut off at 100 s.** Other turns took 70 to 79 s in all. No logs were kept, so we do not know whether a run hung, or the fleet's start, or the check. At c05d1a26 the same seed and size finished three times of three, with every run equal to the reference.
It did not happen in the three turns of 5977bb0a, which is too few to call it fixed.

## Not measured

These were timed only as part of the first comparison, which bounds their sum and not each: the run's clock (1f2dd4bd), a unit's own memory (2013f926), the question whether a build is current (f1050a40),
never continuing a lost majority (6c13e665), and the archive that only grows (97c4d20f). These fleets have no archive, so that last rule's own work is in no figure.

## What the manual said of 0.6.0

Until 0.6.0's last fixes, `compute_once` was on and images were not audited. [The fixes' cost](cost-of-fixes.md) has the difference. With audits, a death at step 30,000 of a 0.8 ms model
paused a run for a median of 5.6 s if it was pure (5.8 s at worst) or had a second copy (5.6 s), and otherwise for 25.6 s (26.3 s), at `04a39d2a`.
A feed-forward night of pure models took 1.8 to 1.9 times its steps' CPU with `compute_once`, and 2.8 to 3.0 without.
Without an audit, at `94582fb2` on four cores, `bench images large` paused for 6.6 s (target 10), and `crowd` for 5.2 s (target 7).

### Against 0.5.0

Time, CPU and bytes are ratios of `49b32670` over 0.5.0, in three quiet turns of `python -m bench release`. A roofline is the least that a batch could take, with perfect guesses and one pass of the models. The journal has [every turn](figures/closing-timings-0.6.0.md).

| Batch | Seconds | Time | CPU | Bytes | Time, CPU over rooflines |
| --- | --- | --- | --- | --- | --- |
| `night`, 12 runs; aims: CPU 0.5, bytes 0.67 | 18 to 22 | 0.98 to 1.05 | **0.99 to 1.06** | 0.60 | 3.7, 12 |
| `hard`, 12 | 26 to 28 | 0.66 to 0.83 | 0.90 to 0.99 | 0.73 | 96, 26 |
| `exported`, 8, wired exactly | 32 to 38 | 0.98 to 1.04 | 1.11 to 1.22 | 1.00 to 1.12 | 99, 110 |
| `campaign`, 100 | 27 to 34 | 0.28 to 0.38 | 0.45 | 0.40 | 17, 7.6 |
| `chain` | 5.2 | 1.02 to 1.06 | 0.91 to 1.20 | 0.70 | 5.4, 21 |

A host's death near step 18,000 of a 1 ms model paused its run for 4.5 to 5.3 s. 0.5.0 took 23 to 25 s, but 4.2 s with a second host there all along.
A short `night` is 11 to 13 times as fast as in [lockstep](baseline.md) (`2c332a59`).
