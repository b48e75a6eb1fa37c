# Figures: what the fixes of 0.5.0 cost

`86f7b32`, from before the fixes, against `ecf05cf`, on seeds never used before. Every result equalled `convoy reference`, bit for bit, and no run is left out.
Cells list the three turns in order. Later fixes are [timed below](#with-the-later-fixes). [The full figures](in-full.md#what-the-fixes-cost) have the ratios of [the last timing](#the-last-timing).

The machine was virtual, with 32 AMD EPYC cores (family 25), and ran nothing else. Each commit was built by `make install`, and ran its own `python -m bench`.
They took turns, the older first, with no warm-up. A turn ran the four batches one after another, and then both recoveries at once, each on 16 cores of its own.

The physical machine had other tenants. Over a whole turn the cores waited 64, 78 and 256 s for real ones under `86f7b32`, and 77, 517 and 701 s under `ecf05cf`.
So the later commit's last two turns were disturbed, which may overstate its times. In the first turn, where the waits were alike, `night` took 1.14 times
as long, the chain 1.20, and the recoveries' batches 1.07.

## Every run

Workers' CPU includes their scouts'. CPU is printed in whole seconds, which is too coarse for the chain. Each recovery has 16 `delayed` runs, and kills a host
with 8 units of 4 of them, near step 60,000. Those units take up to 8 µs a step.

| `night --runs 48 --steps 20000 --seed 961201` | `86f7b32` | `ecf05cf` |
| --- | --- | --- |
| The batch, s | 37.6; 39.7; 42.7 | 42.7; 42.9; 47.3 |
| Workers' CPU, s | 633; 646; 688 | 792; 783; 810 |
| Brokers' CPU, s | 53; 55; 61 | 68; 64; 69 |
| Agents' CPU, s | 43; 50; 62 | 60; 56; 63 |
| The whole machine's CPU, s | 743; 765; 814 | 936; 916; 955 |
| Suppliers' links, GB | 0.78; 0.78; 0.78 | 0.86; 0.87; 0.86 |
| Units moved | 4; 7; 7 | 0; 0; 0 |

| `night --example hard --runs 16 --steps 5000 --seed 961202` | `86f7b32` | `ecf05cf` |
| --- | --- | --- |
| The batch, s | 13.4; 12.9; 11.3 | 12.6; 13.5; 13.8 |
| Workers' CPU, s | 66; 67; 71 | 88; 81; 84 |
| Brokers' CPU, s | 11; 11; 11 | 14; 13; 13 |
| Agents' CPU, s | 13; 13; 14 | 17; 16; 16 |
| The whole machine's CPU, s | 95; 97; 101 | 125; 115; 119 |
| Suppliers' links, GB | 0.15; 0.16; 0.16 | 0.17; 0.17; 0.17 |

| `night --example costly --runs 15 --steps 2000 --seed 961203` | `86f7b32` | `ecf05cf` |
| --- | --- | --- |
| The batch, s | 88.1; 85.9; 91.9 | 91.1; 41.2; 33.4 |
| Workers' CPU, s | 135; 126; 113 | 133; 145; 136 |
| Brokers' CPU, s | 27; 25; 29 | 28; 17; 16 |
| Agents' CPU, s | 39; 38; 43 | 40; 22; 20 |
| The whole machine's CPU, s | 220; 208; 205 | 221; 195; 181 |
| Suppliers' links, GB | 0.09; 0.09; 0.09 | 0.10; 0.09; 0.09 |

| `night --example chain --seed 961204` | `86f7b32` | `ecf05cf` |
| --- | --- | --- |
| The batch, s | 4.1; 4.3; 4.3 | 4.9; 5.0; 5.8 |
| Workers' CPU, s | 1; 1; 1 | 2; 3; 3 |
| Brokers' CPU, s | 1; 1; 1 | 1; 1; 2 |
| Agents' CPU, s | 2; 3; 2 | 2; 3; 4 |
| The whole machine's CPU, s | 5; 7; 5 | 7; 8; 12 |

| `recovery host --no-scouts --steps 72000 --seed 961205` | `86f7b32` | `ecf05cf` |
| --- | --- | --- |
| The median pause, s | 4.81; 4.79; 4.89 | 4.99; 5.14; 5.64 |
| The longest pause, s | 5.11; 5.06; 5.04 | 5.05; 5.21; 5.71 |
| The batch, to its end, s | 45; 45; 45 | 48; 53; 53 |
| Steps replayed, median | 60,824; 60,424; 60,679 | 60,549; 61,399; 6,100 |

| `recovery host --no-scouts --steps 72000 --seed 961205 --replay` | `86f7b32` | `ecf05cf` |
| --- | --- | --- |
| The median pause, s | 4.76; 4.85; 4.86 | 4.96; 5.11; 5.08 |
| The longest pause, s | 4.82; 5.02; 5.01 | 5.02; 5.39; 5.17 |
| The batch, to its end, s | 45; 45; 45 | 48; 53; 53 |
| Steps replayed, median | 60,899; 61,349; 60,674 | 60,504; 61,349; 60,624 |

## An earlier night

`night --runs 48 --steps 20000 --seed 950101`, part of the way through the fixes.

| | `86f7b32` | `ad29394` |
| --- | --- | --- |
| The batch, s | 40.2; 36.2; 49.5 | 44.0; 54.7; 52.0 |
| CPU, s | 754 to 836 | 1,002 to 1,063 |

## What these do not show

- **That `costly` is faster.** Four batches took 86 to 92 s, and two of the later commit's took 33 and 41 s. The cause was not traced.
- **What a restore costs.** The recoveries were cut from 180,000 steps to 72,000. With snapshots on, the median unit still replayed from step 0 in five turns of six.
  The one turn that restored, the last of `ecf05cf`, had the longest pause, and has nothing to be compared with.
- **What a costly model's recovery costs.** These units replay in half a second, so a pause is mostly the 4 s that a silent host is given. `bench recovery heavy` was not run.

## With the later fixes

`86f7b32` against `f72e572`, by the same method, on 32 virtual AMD EPYC cores. Over a whole turn the cores waited 3 to 29 s for real ones, alike for both.

| Batch | Figure | `86f7b32` | `f72e572` |
| --- | --- | --- | --- |
| `night --runs 48 --steps 20000 --seed 970601` | The batch, s | 39.6; 36.8; 36.4 | 45.6; 43.3; 41.4 |
| | Workers' CPU, s | 715; 682; 672 | 873; 853; 823 |
| | Brokers' CPU, s | 65; 58; 54 | 76; 70; 64 |
| | Agents' CPU, s | 54; 51; 46 | 66; 61; 54 |
| `night --example hard --runs 16 --steps 5000 --seed 970602` | The batch, s | 13.7; 16.1; 16.2 | 18.2; 15.8; 18.5 |
| | Workers' CPU, s | 70; 72; 69 | 87; 84; 84 |
| | Brokers' CPU, s | 11; 13; 12 | 16; 15; 15 |
| `night --example chain --seed 970604` | The batch, s | 4.0; 4.0; 4.2 | 4.9; 5.0; 5.0 |
| | Workers' CPU, s | 1; 1; 1 | 2; 2; 2 |

Outside the batch's own time, `hard`'s command took 13 to 15 s where it had taken 7 to 8. That is its fleet's start, its check and its end; which of them grew was not traced.

## A first try at a costly model's recovery

`recovery heavy --no-scouts --runs 4 --together --round-trip-ms 150 --seed 980101` was tried with and without `--replay`, side by side, in three turns each of `86f7b32` and `86eff9d`.
We had allowed a turn 200 s, and all six were cut off there before they printed anything. Give it fewer `--steps`, and try one turn first.

## The last timing

`86f7b32` against `07ec8d4`, three turns each on 32 virtual AMD EPYC cores, with no warm-up. Over a whole turn the cores waited 13 to 42 s for real ones, alike for both. Every result equalled the reference.
A turn ran `night`, `hard` and the chain one after another. It then ran `costly` on 16 cores beside the two recoveries, on 8 each. The fixes after `07ec8d4` were not timed.

| Batch | Figure | `86f7b32` | `07ec8d4` |
| --- | --- | --- | --- |
| `night --runs 48 --steps 20000 --seed 990701` | The batch, s | 37.8; 39.8; 37.1 | 43.3; 43.9; 41.6 |
| | Workers' CPU, s | 656; 684; 645 | 816; 814; 794 |
| | Brokers' CPU, s | 59; 59; 58 | 72; 72; 69 |
| | Agents' CPU, s | 49; 53; 51 | 62; 64; 60 |
| `night --example hard --runs 16 --steps 5000 --seed 990702` | The batch, s | 12.4; 12.5; 12.1 | 14.9; 14.3; 13.2 |
| | Workers' CPU, s | 67; 63; 62 | 78; 82; 80 |
| | Brokers' CPU, s | 12; 11; 11 | 13; 14; 13 |
| | Agents' CPU, s | 15; 13; 13 | 16; 18; 16 |
| `night --example costly --runs 15 --steps 2000 --seed 990703` | The batch, s | 29.8; 37.7; 30.6 | 36.2; 41.2; 36.5 |
| | Workers' CPU, s | 122; 132; 117 | 143; 146; 146 |
| | Brokers' CPU, s | 12; 14; 13 | 19; 20; 21 |
| | Agents' CPU, s | 16; 18; 18 | 23; 25; 26 |
| `night --example chain --seed 990704` | The batch, s | 4.3; 4.1; 4.3 | 5.2; 4.9; 5.0 |
| | Workers' CPU, median, s | 1 | 2 |
| `recovery heavy --no-scouts --runs 1 --together --round-trip-ms 90 --steps 72000 --seed 990705` | The pause, s | 5.62; 5.82; 6.68 | 10.97; 11.34; 11.30 |
| | The run, to its end, s | 73; 73; 74 | 83; 84; 84 |
| | Steps replayed, median | 27,200; 28,900; 28,500 | 30,000; 30,100; 29,600 |
| The same with `--replay`, which replays about 61,500 steps | The pause, s | 6.37; 6.60; 6.60 | 6.91; 6.73; 6.68 |
| | The run, to its end, median, s | 73 | 79 |

On this seed `costly` is slower, as it should be. Its earlier ratio of 0.47 did not repeat.

The pause after a restore is now longer than that of a plain replay. Saving waits for the audit, which replays from step 0. Why it takes over 4 s more than that replay alone was not traced.

## Medians of the last timing

`86f7b32` is from before the fixes of 0.5.0. It and a later commit took three turns each on one quiet machine, on new seeds, and every result was checked.
Cells give the median and the range. A ratio above 1 is a cost. The journal has [every run](../figures/cost-of-the-fixes.md), earlier ones too.

| `python -m bench ...` | Figure | `86f7b32` | `07ec8d4` | Ratio |
| --- | --- | --- | --- | --- |
| `night --runs 48 --steps 20000 --seed 990701` | The batch, s | 37.8 (37.1 to 39.8) | 43.3 (41.6 to 43.9) | 1.15 |
| | Workers' CPU, s | 656 (645 to 684) | 814 (794 to 816) | 1.24 |
| | Brokers' CPU, s | 59 (58 to 59) | 72 (69 to 72) | 1.22 |
| `night --example hard --runs 16 --steps 5000 --seed 990702` | The batch, s | 12.4 (12.1 to 12.5) | 14.3 (13.2 to 14.9) | 1.15 |
| | Workers' CPU, s | 63 (62 to 67) | 80 (78 to 82) | 1.27 |
| | Brokers' CPU, s | 11 (11 to 12) | 13 (13 to 14) | 1.18 |
| `night --example costly --runs 15 --steps 2000 --seed 990703` | The batch, s | 30.6 (29.8 to 37.7) | 36.5 (36.2 to 41.2) | 1.19 |
| | Workers' CPU, s | 122 (117 to 132) | 146 (143 to 146) | 1.20 |
| | Brokers' CPU, s | 13 (12 to 14) | 20 (19 to 21) | 1.54 |
| A chain: `night --example chain --seed 990704` | The batch, s | 4.3 (4.1 to 4.3) | 5.0 (4.9 to 5.2) | 1.16 |
| | Workers' CPU, s | 1 | 2 | about 2 |
| A host dies, snapshots on: `recovery heavy --no-scouts --runs 1 --together --round-trip-ms 90 --steps 72000 --seed 990705` | The pause, s | 5.8 (5.6 to 6.7) | **11.3** (11.0 to 11.3) | **1.94** |
| | The run, to its end, s | 73 (73 to 74) | 84 (83 to 84) | 1.15 |
| Snapshots off: the same with `--replay` | The pause, s | 6.6 (6.4 to 6.6) | 6.7 (6.7 to 6.9) | 1.02 |
| | The run, to its end, s | 73 | 79 | 1.08 |

- **Times are rough.** The ranges of `costly` overlap. Other seeds at earlier commits gave `night` 1.08 to 1.29, and a chain up to 1.25.
- **Workers' CPU includes scouts.** Real steps are [computed twice](../../docs/architecture.md#computing-twice), so the ratio is higher without scouts, as for the chain.
  CPU is rounded to whole seconds, so the chain's ratio is coarse.
- **Here a restore paused the run for longer than a replay.** Saving waits for the restored copy's [audit](../../docs/snapshots.md#restoring). The model takes about 80 µs a step, and its host died near step 60,000.
- **The last fixes were not timed.** One of them adds about a second to the pause after a restore.
- **`costly` and the two recoveries ran side by side,** on 16, 8 and 8 cores of their own.
