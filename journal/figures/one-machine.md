# Figures: fleets on one machine

A record up to release 0.3.0, and of comparisons on the way to 0.4.0, whose [closing timings](closing-timings.md) stand apart. It is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

Each figure comes from a fleet, whose relay adds the suppliers' delays, and names its commit. Rows are saved on
three brokers. Unless it says otherwise, a figure is from one run, and every result was compared with
`convoy reference`, bit for bit. See also scouts for single runs,
separate machines, and the vault.

| Machine | |
| --- | --- |
| "Quiet" | A virtual machine with 32 AMD EPYC cores and 125 GB, running only benchmarks. Python 3.11. |
| "Shared" | One like it, which other work was also using. A "shared Xeon" has 32 Intel cores instead. |

Missed targets are in bold below:

- The slowest run of a takeover took up to 6.2 s, against 5.
- Recovery misses its 10 and 15 s, and snapshots their 5%, where no core is to spare.
- With scouts, a batch takes over 1.5 times as long as its slowest run alone.
- Load balance left the busiest host at 1.30 times the mean in one run of eleven.
- Scouts can slow a batch on a full link.

## The night

400 runs, 12 brokers and 195 hosts. They keep nearly all 32 cores busy, so CPU sets the pace. Times run from submission to
the last run saved.

### Against release 0.3.0

`572dd92` and `68d979f` took turns on the quiet machine, the release first, on seeds not used before. Both ran the later commit's
examples, with 3 brokers: `python -m bench night ... --convoy PROGRAM`. These are smaller than the night. Each cell lists the three turns.

| `--example hard --runs 16 --steps 5000 --seed 771301` | `572dd92` | `68d979f` | Ratio of medians |
| --- | --- | --- | --- |
| The batch, s | 110.4, 112.0, 105.6 | 28.5, 24.7, 23.0 | 4.5 |
| CPU of the whole machine, s | 382, 389, 380 | 156, 150, 144 | 2.5 |
| Brokers | 92, 94, 93 | 23, 21, 20 | 4.4 |
| Agents | 88, 90, 88 | 27, 24, 22 | 3.7 |
| Workers and scouts | 155, 154, 153 | 98, 97, 93 | 1.6 |
| Suppliers' links, GB | 0.41 each | 0.21 each | 2.0 |

A `rough` run ended last every time.

| `--runs 48 --steps 20000 --seed 771302` | `572dd92` | `68d979f` | Ratio of medians |
| --- | --- | --- | --- |
| The batch, s | 91.7, 97.6, 100.6 | 61.2, 59.3, 55.4 | 1.6 |
| The median driver run, s | 73.4, 90.3, 84.7 | 52.0, 50.2, 34.5 | 1.7 |
| The median thermal run, s | 71.0, 91.0, 83.7 | 46.9, 47.5, 38.0 | 1.8 |
| Scout steps a step, driver runs | 10.6, 10.1, 10.3 | 15.3, 14.4, 14.9 | 0.7 |
| CPU of the whole machine, s | 1,263, 1,286, 1,277 | 1,081, 1,060, 1,044 | 1.2 |
| Brokers | 156, 170, 169 | 92, 88, 87 | 1.9 |
| Agents | 173, 198, 196 | 86, 87, 74 | 2.3 |
| Workers and scouts | 928, 929, 919 | 929, 920, 870 | 1.0 |
| Suppliers' links, GB | 1.92, 1.80, 1.80 | 1.18 each | 1.5 |

The physical machine had other tenants. Over a turn of both examples, the virtual cores waited 611, 1,082 and 1,065 s for real ones
under `572dd92`, and 526, 644 and 99 s under `68d979f`. That may flatter the ratios: the first turns, whose waits are closest, give 3.9 and 1.5.
The baseline was not timed again.

### Against the baseline

The night runs **5.3 to 6.0 times as fast** as the [baseline](../baseline.md); the target is 3. This is scaled
from shortened runs. The full night was not run on one machine; at these paces it would take 55 to 61 minutes,
against 5 to 6 hours.

The two commits took turns on the quiet machine, with `python -m bench night --seed 80511`, a seed not used before:

| | First turn | Second | Third |
| --- | --- | --- | --- |
| `6f4c737`, `--no-scouts --steps 1500` | 182.1 s | 158.6 s | 152.9 s |
| `1575118`, `--steps 5000` | 102.0 s | 98.9 s | 91.0 s |
| The ratio of their steps a second | 6.0 | 5.3 | 5.6 |

Both times include start-up. The baseline's first turn lost time to other tenants of the physical machine, which raises that ratio.
Without its start-up the baseline makes up to 10.5 steps a second (1,500 steps less 600, seed 48611); against that, the ratios are 4.7 to 5.2.

| The second turn | Baseline, 1,500 steps | Now, 5,000 steps |
| --- | --- | --- |
| Driver runs: median, slowest 1% | 153.8 s, 156.9 s | 84.4 s, 96.1 s |
| Thermal runs: median, slowest 1% | 154.3 s, 157.1 s | 66.6 s, 89.0 s |
| For each step of each run: the machine's CPU | 7.3 ms | 1.4 ms |
| Of that, on suppliers' hosts | 4.8 ms | 1.1 ms |
| Bytes on suppliers' links | 2.7 kB | 2.0 kB |
| Bytes on brokers' disks | 0.9 kB | 0.5 kB |

### Against its slowest run, alone

`python -m bench night --steps 1000 --alone`:

| 400 runs of 1,000 steps | `--no-scouts --seed 48616`, `393829d`, shared Xeon | `--seed 80514`, `8c1959a`, quiet |
| --- | --- | --- |
| The batch | 89.7 s | 33.7 s |
| Its slowest run, alone | 74.0 s | 10.6 s |
| The ratio; the target is at most 1.5 | 1.21 | **3.2** |
| Memory (PSS, median): broker, host agent, worker or scout | 76, 28 and 2.7 MB | 88, 28 and 2.9 MB |
| The largest broker and worker | 137 and 6.1 MB | 108 and 5.9 MB |

With scouts the ratio misses its target: a lone run has cores to spare, and the batch has not.

## Load balance

`python -m bench balance --seed N`, on 8 cores of a 32-core AMD EPYC virtual machine that other work was also using. One
supplier's 5 hosts hold 1,500 units whose cost is set by a parameter that placement cannot see, from 1 to 1,200 substeps.
After a minute, one host is slowed fivefold. All 300 runs' saved rows equalled the reference each time.

| Commit | `c97714f` | `c97714f` | `1575118` | Target |
| --- | --- | --- | --- | --- |
| Seeds, one run each | 59101 to 59105 | 59106 | 59111 to 59115 | |
| The busiest host's CPU over the mean, in each run's worst 10 s from 5 to 55 s | 1.05 to 1.08 | **1.30** | 1.04 to 1.09 | at most 1.2 |
| Groups moved to get there | 2 to 4 | 49 | 0 to 9 | |
| The slowed host's runs: their median pace at first | 54 to 62% | 57% | 56 to 63% | |
| Every one is back above 90% after | 15 s | 15 s | 15 s | 30 s |
| The lowest pace of any after that | 90% | 92% | 89% | |

Paces are taken over 5 s, and the table gives the end of that span. Saves come in lumps, so even runs that were not hit
read as low as 91% in those spans.

**One run in eleven misses 1.2.** 49 groups moved in its first 15 s, and the ratio then stayed at 1.30. That fits a host that
lagged briefly and was taken for slow, which bars it for two minutes, but the cause was not recorded. The same seed gave 1.08 when
repeated at `1575118`.

## Short links, and loops that gain nothing

`python -m bench night --link-mbit-s 1 --seed 48618` caps the link of the supplier that is in
every run. Each row's two fleets ran at once, at `393829d` on a shared Xeon.

| `--runs`, `--steps` | The batch, `--no-scouts` | With scouts | |
| --- | --- | --- | --- |
| 20, 2,000 | 147.1 s | 37.8 s | |
| 60, 1,000 | 74.5 s | 77.0 s | **3% slower**, though the median driver run took 47 s, against 74. |
| 90, 600 | 61.1 s | 61.8 s | **1% slower**; 39 of the 108 loops ended with their scouts off. |

Scouts should never slow a batch. With seed 8110 the last row was **13% slower**, at `8a8ee42` with the change of `ec54bc1`.

`python -m bench gainless --seed 80509 50 100 150 300 1500`, at `c97714f` on the shared machine, times a loop that cannot gain against
`--no-scouts`. The target is at most 5% longer.

| Without scouts | 3 s | 6 s | 9 s | 18 s | 92 s |
| --- | --- | --- | --- | --- | --- |
| Scouts that work | +0.5% | +1.0% | +0.2% | +0.5% | +0.9% |
| Scouts that hang on wild guesses | +3.3% | +2.8% | +3.6% | +2.5% | +1.9% |
| Scouts that crash on them | +2.3% | +2.7% | +3.4% | +1.1% | +1.7% |

With seed 48619 at `393829d`, hanging scouts cost the 3 s run **6.8%**, or 0.21 s.

## Beside HELICS

`python -m bench peers`: 16 units, each 60 ms away. Convoy's time runs
from starting `convoy submit` to the last row saved. HELICS's leaves out start-up, and it records nothing.

| | Steps | Convoy | HELICS 3.6.1 | Result | Target |
| --- | --- | --- | --- | --- | --- |
| One-step ring, `--no-scouts` | 1,000 | 61.7 s | 63.2 s | 1.028 round trips a step | at most 1.05 |
| The same with scouts | 1,000 | 1.9 s | 63.2 s | Its linear units flatter scouts. | |
| Chain | 180,000 | 4.16 s | 46.2 s | 11 times as fast | 4 times, and 10 s |
| Ring, `delay_steps = 10` | 5,000 | 31.6 s | | 0.950 d steps a round trip | at least 0.9 d |
| Ring, `delay_steps = 100` | 50,000 | 31.4 s | | 0.956 d | at least 0.9 d |
| Ring, `delay_steps = 1000` | 500,000 | 31.5 s | | 0.953 d | at least 0.9 d |
| `delayed`, `--no-scouts` | 180,000 | 96.9 s | | | |
| `delayed`, with scouts | 180,000 | 66.5 s | | | |

The first three rows are `--seed 80504` at `c97714f`, on 8 cores of the quiet machine, beside the recovery benchmarks. The rest are
`--seed 80512` at `8c1959a`, on 4 cores of the shared one. HELICS's chain depends on the machine: on 20 cores of a shared Xeon it took 24 to 28 s,
and Convoy at `393829d` was 5.9 to 7.1 times as fast, in three runs.

For 0.4.0, `python -m bench peers ring chain` ran three times at `c7ba83c`, on 4 cores of the shared machine. So few cores are likely
to hurt HELICS's 16 processes on the chain more than they hurt Convoy.

| `--seed` | 771303 | 771304 | 771305 |
| --- | --- | --- | --- |
| The whole machine's load at the start | 594 | 450 | 56 |
| Ring, `--no-scouts` | 63.3 s | 68.9 s | 63.6 s |
| Round trips a step; the target is at most 1.05 | **1.055** | **1.149** | **1.060** |
| Ring, with scouts | 2.0 s | 2.8 s | 1.9 s |
| Ring, HELICS | 64.3 s | Two federates timed out while registering, which ended the benchmark. | 63.6 s |
| Chain | 4.85 s | | 4.52 s |
| Chain, HELICS | 70.6 s | | 71.3 s |

## Memory over a long run

Memory does not grow with a run's length. It rises for the first minutes, and then stays level. This is the ring with
`delay_steps = 1000`, left running for 12 minutes on a shared Xeon at `05e2bff`, and not checked against the
reference. Sizes are private memory (USS).

| Saved step | Master | Replica | Host agent | Worker |
| --- | --- | --- | --- | --- |
| 483,000 | 55.1 MB | 49.5 MB | 26.6 MB | 2.7 MB |
| 2,438,000 | 63.2 MB | 49.6 MB | 27.1 MB | 3.1 MB |
| 5,883,000 | 63.2 MB | 49.7 MB | 27.3 MB | 3.1 MB |
| 11,794,000 | 64.1 MB | 49.8 MB | 27.3 MB | 3.1 MB |

## Recovery

Each time runs from the fault until `status` shows a saved step that was computed after it. That includes the wait
for the answer, so the true pauses are shorter.

### Brokers and links

`python -m bench takeover`: the night's 400 runs with scouts and 12 brokers saturate the quiet machine, and brokers fail
in turn. Each cell is the median and the worst over the runs that they led, from the fault.

| Commit and options | A broker is | Runs | Noticed | Until a majority holds a new step | Until a client sees one |
| --- | --- | --- | --- | --- | --- |
| `8c1959a`, `--steps 7000 --faults 9 --seed 80513` | killed | 106 | 0.40, 0.46 s | 1.49, 3.56 s | 2.26, 4.18 s |
| | cut off | 105 | 0.67, 0.73 s | 1.75, **5.47 s** | 2.93, 7.14 s |
| | paused | 104 | 0.71, 0.71 s | 1.73, 4.79 s | 3.09, 5.40 s |
| `c97714f`, `--cut-supplier --steps 9000 --faults 9 --seed 80505` | killed | 101 | 0.34, 0.38 s | 1.35, 2.80 s | 2.15, 3.31 s |
| | cut off | 108 | 0.73, 0.76 s | 1.76, **5.76 s** | 3.42, 7.38 s |
| | paused | 103 | 0.75, 0.77 s | 1.70, **6.22 s** | 3.09, 7.94 s |
| Target | | | | 2, 5 s | |

**The worst case misses its target in both runs.** Every run had its new master and had been opened within 2.7 s; the rest went in attaching its
units and taking a step. Their answers [wait at one busy heir](../takeover.md), and why that one lags is not known.
The client polls the whole batch, so it waits for the last run to have a master.
No broker without a fault was taken for dead.

The second of those nights also had the supplier of every run cut off, twice. That rebuilt no unit.

| 400 runs | Median | Worst | Target |
| --- | --- | --- | --- |
| Cut off, until `stalled` | 3.2, 3.0 s | 3.3, 3.1 s | 5 s |
| Healed after 6 s, until saving | 1.0 s | 2.1 s | 5 s |
| Healed after 15 s | 1.1 s | 1.8 s | 5 s |

### A host dies at step 150,000 of 180,000

`journal/experiments/recovery_fleets.py NAME...`, at `c97714f` on the quiet machine. Each fleet has 8 or 16 cores of its own, and runs `delayed` vehicles
with `--no-scouts`. No figure can be much under 4 s, which a silent host is given to come back. The packs are `heavy`'s: 50 MB each,
with the vault on S3 (seaweedfs) behind the supplier's 200 Mbit/s link. Their steps cost up to 77 µs.

| Name, `--seed` | On the host | Steps replayed, median | Median | Worst | Status expected, worst | Target |
| --- | --- | --- | --- | --- | --- | --- |
| `exact`, 80501 | 8 `exact_state` units | 7,600 | 4.6 s | 4.7 s | 5.4 s | 10 s |
| `replay`, 80501 | 8 units, no snapshots | 151,500 | 5.5 s | 5.6 s | 5.6 s | |
| `crowded`, 80501 | 300 `exact_state` units | 3,900 | 4.9 s | 5.6 s | 6.1 s | 10 s |
| `four-packs`, 80503 | four packs, with snapshots | 20,200 | 7.2 s | 8.3 s | 7.5 s | 15 s |
| `many-packs`, 80503 | four of 24 packs, too early for most snapshots | 150,000 | 11.9 s | 12.5 s | 13.9 s | 15 s |

Within their share of the link, the first snapshots of 24 packs take nine minutes. Until then a pack is replayed from
step 0, which takes the model's own time, so a costlier one misses 15 s.

### What snapshots cost

`journal/experiments/recovery_fleets.py snapshots no-snapshots --seed 80502`, at `c97714f` on the quiet machine. The two
fleets ran at once, each with 24 packs.

| | Measured | Target |
| --- | --- | --- |
| A run, start to end (median) | 101.7 s against 101.3 s: 0.4% slower | at most 5% |
| Bytes sent to the vault, as a share of the link: the most in any 30 s, and in any 10 s | 9.2% and 9.4% | at most 10% |

The bytes are counted in front of the S3 server. They include HTTP, but not TLS or packet headers.

### Without cores to spare

The same fleets, each squeezed with its brokers onto a few cores of the quiet machine, where most runs took over twice as long:
`taskset -c CORES python -m bench recovery ... --no-scouts --seed 70101`, at `3d46aca`.

| Arguments | Cores | Median | Worst | Status expected, worst |
| --- | --- | --- | --- | --- |
| `host` | 2 | 9.1 s | 9.2 s | 4.9 s |
| `host --replay` | 2 | 27.8 s | 28.0 s | 5.7 s |
| `crowded` | 11 | 5.5 s | 6.9 s | 6.0 s |
| `heavy --runs 4 --together` | 2 | **19.6 s** | **31.1 s** | 16.2 s |
| `heavy` | 5 | **40.8 s** | **41.0 s** | 15.8 s |

On 5 cores, snapshots made the median run **9% slower**: 244 s against 223.

### A dead host's units land on one busy core

`python -m bench heir`, at `1575118`, on four cores of the shared machine. A supplier has two one-core hosts, both full, and
one dies. Of 160 runs, 70 have a model that takes over 1 ms a step. Each row is one run; cells are the median and the worst.

| Options | Units lost | Until their runs save | Their replays' CPU | The longest pause of the heir's own runs | Status expected |
| --- | --- | --- | --- | --- | --- |
| `--seed 6101` | 80 | 8.8, **11.8 s** | 5.9 s | 1.6, 4.0 s | 5.8, 8.3 s |
| `--hang 8 0 --seed 6102`: the vault hangs until the death | 80 | 8.1, **12.2 s** | 7.3 s | 1.7, 3.8 s | 5.5, 16.7 s |
| `--hang 4 7 --seed 6103`: and for 7 s after it | 64 | **10.7, 15.0 s** | 6.1 s | 1.5, 4.4 s | 5.3, 7.4 s |
| `--replay --after 20 --seed 6104` | 79 | 8.5, 17.3 s | 11.0 s | 1.7, 4.4 s | 5.4, 10.8 s |
| `--runs 600 --costly 160 --hang 8 0 --seed 6105` | 308 | **19.2, 26.5 s** | 10.9 s | 2.2, 14.3 s | 6.4, 14.5 s |

No recovery can beat the 4 s of silence plus the replays' CPU, so **a supplier that has no core to spare misses the 10 s**.
`expected_recovery_s` is then too short, by up to three times.
