# Figures: the closing timings of 0.4.0

`63b9106` against release 0.3.0, the [baseline](../baseline.md) and HELICS, on seeds never used before. Every result equalled
`convoy reference`, bit for bit, and no run is left out. Cells list the three turns. **Missed targets are in bold.**

The machines were virtual, with 32 AMD EPYC cores (family 25), and ran nothing else: one for the release, and another for the rest.
The physical machines had other tenants, so the time that the virtual cores waited for real ones is given too.
`80361f2`, `f5f8758` and `910dcce` changed the scouts afterwards, and were not timed here.

## Against release 0.3.0

The commits took turns, the release first. Both ran the later commit's examples, with 3 brokers: `python -m bench night ... --convoy PROGRAM`.
Over a turn of both examples the cores waited 171, 12 and 69 s under `572dd92`, and 47, 17 and 8 s under `63b9106`.

| `--example hard --runs 16 --steps 5000 --seed 835201` | `572dd92` | `63b9106` | Ratio of medians |
| --- | --- | --- | --- |
| The batch, s | 114.7, 115.6, 115.7 | 14.6, 11.7, 14.0 | 8.3 |
| CPU of the whole machine, s | 394, 379, 379 | 101, 101, 101 | 3.8 |
| Brokers | 95, 89, 90 | 12, 11, 12 | 7.5 |
| Agents | 94, 89, 89 | 14, 14, 14 | 6.4 |
| Workers and scouts | 157, 153, 152 | 70, 71, 70 | 2.2 |
| Suppliers' links, GB | 0.45 each | 0.16 each | 2.8 |

A `rough` run ended last every time.

| `--runs 48 --steps 20000 --seed 835202` | `572dd92` | `63b9106` | Ratio of medians |
| --- | --- | --- | --- |
| The batch, s | 75.8, 66.6, 71.8 | 38.8, 36.6, 35.2 | 2.0 |
| The median driver run, s | 54.2, 47.3, 48.3 | 30.4, 27.7, 26.3 | 1.7 |
| The median thermal run, s | 48.3, 35.6, 38.8 | 30.4, 25.7, 27.4 | 1.4 |
| Scout steps a step, driver runs | 11.5, 11.9, 12.1 | 14.6, 14.5, 14.3 | 0.8 |
| Thermal runs | 11.2, 12.2, 11.9 | 9.0, 8.7, 9.0 | 1.3 |
| CPU of the whole machine, s | 1,142, 1,099, 1,128 | 811, 786, 750 | 1.4 |
| Brokers | 125, 109, 115 | 61, 57, 53 | 2.0 |
| Agents | 135, 113, 120 | 52, 49, 46 | 2.4 |
| Workers and scouts | 858, 841, 860 | 683, 666, 638 | 1.3 |
| Suppliers' links, GB | 2.16, 2.29, 2.29 | 0.80, 0.81, 0.80 | 2.9 |

## Against the baseline

400 runs, 12 brokers and `--seed 835203`, in turns, the baseline first. The lengths make the two batches last about as long, so that start-up
weighs on both alike: `python bench/night.py --steps 1000 --no-scouts` at `6f4c737`, and `python -m bench night --steps 7000`.

| | `6f4c737`, 1,000 steps | `63b9106`, 7,000 steps |
| --- | --- | --- |
| The batch, s | 159.0, 118.1, 128.8 | 110.3, 105.2, 114.3 |
| Steps a second | 6.3, 8.5, 7.8 | 63.5, 66.5, 61.2 |
| Their ratio; the target is 3 | | 10.1, 7.9, 7.9 |
| The median driver run, s | 144.2, 111.8, 119.9 | 84.1, 76.0, 84.0 |
| The median thermal run, s | 152.1, 114.2, 124.1 | 80.8, 74.0, 80.9 |
| CPU of the whole machine, s | 3,581, 3,148, 3,231 | 3,172, 2,922, 3,172 |
| Brokers | 947, 817, 852 | 403, 362, 416 |
| Agents | 1,394, 1,283, 1,333 | 487, 448, 514 |
| Workers and scouts | 1,022, 795, 814 | 2,182, 2,010, 2,133 |
| The machine's CPU for each step of each run, median | 8.1 ms | 1.1 ms |
| Suppliers' links, GB | 1.24, 1.07, 1.08 | 2.73, 2.69, 2.75 |
| Brokers' disks, GB | 0.49, 0.45, 0.47 | 1.15, 1.14, 1.15 |
| Units moved | 4,578, 0, 0 | 49, 34, 38 |
| Units rebuilt | 63, 0, 0 | 0, 0, 0 |
| The median broker (PSS) in the first half, MB | 76 each | 208, 228, 226 |
| In the second half | 77 each | 193, 187, 183 |
| The largest broker | 190, 165, 162 | 291, 279, 281 |
| The median agent and worker in the second half | 34 and 2.5 | 30 and 4.4 to 5.0 |
| The cores' wait, s, with whatever followed in that turn | 300, 30, 131 | 5, 15, 21 |

The baseline's first turn was disturbed, so 7.9 is the figure to quote. Its turns all waited longer, which may still flatter that.
Against the best pace that the baseline has shown on such a machine, 10.5 steps a second without start-up, the ratios are 5.8 to 6.3.
The full night was not run on one machine. At these paces it would take 45 to 49 minutes, against about 6 hours.

## Against its slowest run, alone

`python -m bench night --steps 1000 --alone --seed 835207`, once. The 400 runs took 23.0 s and 648 s of CPU, and the slowest took 4.1 s alone:
**5.7 times**, against a target of 1.5. At `8c1959a` they took 33.7 and 10.6 s. Both are quicker now, but the lone run gained more, as it has cores to spare.
The median broker held 71 MB in the first half, and 138 in the second.

## Beside HELICS

`python -m bench peers ring --seed S` ran for the three seeds at once, each on ten cores of its own. `python -m bench peers chain --seed S` ran
for one seed at a time, on all 32. HELICS 3.6.1 ended on Convoy's values every time.

| `--seed` | 835204 | 835205 | 835206 | Target |
| --- | --- | --- | --- | --- |
| Ring of 1,000 steps, `--no-scouts` | 61.66 s | 61.85 s | 61.73 s | |
| Round trips a step | 1.028 | 1.031 | 1.029 | at most 1.05 |
| With scouts, which its linear units flatter | 1.55 s | 1.54 s | 1.54 s | |
| HELICS | 63.15 s | 63.19 s | 63.21 s | |
| Chain of 180,000 steps | 4.26 s | 4.24 s | 3.99 s | at most 10 s |
| HELICS | 56.56 s | 55.22 s | 61.71 s | |
| Their ratio | 13.3 | 13.0 | 15.5 | at least 4 |

HELICS's chain depends much on the machine: it has taken [from 24 to 71 s](one-machine.md#beside-helics).
