# The closing timings of 0.7.0

43f5ffa3 (0.6.0) and 267d7404 ran in turn, three times each, on a machine of 32 virtual AMD EPYC cores that ran nothing else. The seeds were 7411 to 7413, and each cell has the turns in order.
Four benchmarks ran at once, each under `taskset` on cores of its own, so they shared caches, the kernel and the disk. Both releases ran the later one's `bench/`.

| Cores | `python -m bench` | What was checked, and right |
| --- | --- | --- |
| 16 | `lockstep --hosts 1 --brokers 6 --checked 4` | The saved rows of 4 runs of 400 |
| The same 16, afterwards | `lockstep ring --runs 1 --round-trip-ms 0 --window-s 10 --settle-s 1`, and then `peers near` | Every saved row; HELICS's last values |
| 4 | `crowded` | Every saved row |
| 4 | `sibling` | Every saved row |
| The same 4, after the night | `tiny --runs 6000 --seconds 15` | 15 lone runs, and one or two of the batch |
| 8 | `sites --faults 3` | Every saved row |

A rehearsal of one turn each, at 250c4c86 with seed 7101, is given where it was worse. Missed targets are in bold.

## The exact night

400 `exported` runs at 20 to 80 ms. The pace of 30 s stands for the whole night.

| | 0.6.0 | Now | Target |
| --- | --- | --- | --- |
| Steps a second | 1,354; 1,208; 1,168 | 4,455; 4,612; 4,582 | |
| The slowest run's | 3.2, 2.8, 2.7 | **9.9, 10.2, 10.3** | 12 |
| The least share of the latency limit | 24, 21, 21% | **74, 77, 77%** | 90% |
| The mean share | 25, 23, 22% | 84, 86, 86% | |
| CPU a step, ms | 11.2, 12.4, 12.9 | **2.94, 2.81, 2.85** | 1.5 |
| Of that: agents; brokers; runners; drivers, in the median | 2.03; 3.22; 1.81; 5.34 | 0.85; 0.64; 1.25; 0.12 | |
| Seconds until every run had saved 20 steps | 74, 66, 67 | 80, 78, 76 | |

So the night would take 4.9 to 5.1 hours, where its limit is 3.75 and 0.6.0 would take 16 to 19. The cores idled for 11%, and were in the kernel for 30%. The rehearsal gave 82% in the mean, and 3.03 ms.

## A ring of 16 with no delay

| µs a step | 0.6.0 | Now | HELICS 3.6.1, just after those | Now over HELICS | Target |
| --- | --- | --- | --- | --- | --- |
| Time | 1,712; 2,083; 1,815 | 641, 538, 504 | 725, 700, 719 | **0.88, 0.77, 0.70** | 0.5 |
| CPU | 10,221; 11,702; 11,016 | 817, 698, 660 | 5,730; 5,649; 5,774 | 0.14, 0.12, 0.11 | 0.25 |

Convoy computes each step twice and saves it on three brokers. HELICS saves nothing, and its federates are Python, whose CPU counts. Beside 0.6.0 it took 620 to 724 µs.
An earlier trial on other cores had found only 3.1 ms of CPU for HELICS, and we do not know why. Against that, the ratio would be 0.21 to 0.26.

## A crowded host's death

| Longest pause of a run, s | 0.6.0 | Now | Target |
| --- | --- | --- | --- |
| Saving: median | 1.9, 8.4, 3.4 | 10.9, 10.7, 10.6 | |
| 99% | 22.5, 34.9, 17.9 | **13.2, 13.5, 13.8** | 10 |
| Worst | 28.1, 35.2, 22.8 | 13.4, 13.8, 13.8 | 20 |
| Computing: worst | 27.8, 35.6, 22.9 | 12.7, 6.3, 10.4 | |
| Instances that died | 204, 300, 282 | 300 each | |
| Steps a second before, in thousands | 72, 76, 76 | 136, 131, 132 | |

**The worst pause has halved, but the median run waits longer than in 0.6.0.** The rehearsal gave a median of 11.5 s, and 14.5 at worst.

These are 2 s worse than [our earlier figures](../crowded-death.md#the-result). So we ran their commit, 30953f3b, and e1fb490b in turn, twice, without the night beside them.
The medians were 10.3 and 9.8 s against 11.1 and 10.8, and the worst 13.1 and 12.0 against 13.1 and 13.9. Before the death they made 152,000 and 157,000 steps a second, against 131,000 and 129,000.
So about half of the difference comes with the machine. The later code may have lost 1 s and 15% of that pace, which we have not traced. Only its turns had `sibling` beside them, on other cores.

## A site's loss

Each of three sites of three brokers is killed, cut off or paused under 40 runs. The target is 10 s.

| Seconds until runs save again | 0.6.0 | Now |
| --- | --- | --- |
| The median, over nine faults | 1.1 to 2.1 | 1.0 to 2.2 |
| The worst of each turn | 3.4, 4.4, 4.3 | 2.3, 2.8, 2.6 |

The rehearsal gave 2.5 and 2.9 s.

## An idle sibling

| | 0.6.0 | Now | Target |
| --- | --- | --- | --- |
| Steps saved a second by one host | 180, 229, 208 | 245, 237, 211 | |
| In the first 10 s with a second | 387, 392, 399 | 2, 14, 1 | |
| From 40 to 60 s | 374, 449, 417 | 480, 528, 453 | |
| Times the pace of one | 2.08, 1.96, 2.00 | 1.96, 2.23, 2.14 | 1.9 |

**The rehearsal gave only 1.59,** and two turns at e1fb490b gave 2.47 and 2.03. 0.6.0 doubles its pace here too, so this benchmark does not show the fault that [the scheduler](../one-scheduler.md) was changed for.
**Saving now all but stops for about 10 s when the sibling joins,** while computing goes on. Probably its new second copies replay from step 0, as rows now need [two hosts' votes](../votes-by-host.md).

## Tiny runs

Three brokers and four one-core hosts, 60 ms away, share four cores.

| | 0.6.0 | Now | Target |
| --- | --- | --- | --- |
| A lone run, from submitting until it is read: median of 15, s | 0.88, 0.89, 0.88 | **0.63, 0.63, 0.62** | 0.45 |
| The slowest of those | 1.20, 1.20, 1.18 | 0.97, 0.98, 0.93 | |
| Runs a second in a batch | 41, 39, 37 | 53, 50, 50 | |
| CPU a run, ms | 67, 84, 81 | 71, 76, 72 | |

The rehearsal ran beside the night, and gave 0.65 s and 43 a second. [Larger fleets](../tiny-runs.md#what-a-run-costs-in-cpu) are on their own page.
