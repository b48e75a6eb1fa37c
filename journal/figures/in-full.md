# The figures at 0.6.0, in full

[The manual](../../docs/performance.md) keeps the latest figure of each kind, and says what holds for all of them. These are the same with every run, seed and commit, and with those that it leaves out.
Apart from `exported`, sites, `campaign`, drivers and images, the speeds are from before the fixes of 0.5.0. [The closing timings](closing-timings-0.6.0.md) have later ones.

## By subject

### One vehicle

Steps a round trip, with a group's scout steps for each real one in brackets. Every supplier is 60 ms away, and a run has 30,000 steps,
start-up included. Lockstep makes 1, and HELICS 3.6.1 about 0.9. Several vehicles give a geometric mean. The command is
`python -m bench vehicles`, with seeds 9401 to 9405, at `63b9106` on 15 cores of a heavily shared machine.

| Vehicles | Measured | Slowest | Target |
| --- | --- | --- | --- |
| `hard`, 24 | 54 (20.5) | 32 | 40 (22); slowest 20 |
| `driver`, 3 | 104 (16) | 94 | 90 |
| `thermal`, 3 | 150 (**10.6**) | 136 | 130 (10) |
| `driver --pack cells_fine` (50 µs), 3 | 68 | 64 | 60 |
| `driver --pack cells_finest` (1 ms), 1 | 8.2 | | 8 |
| `hard --bits 32`, 8, with resolutions | 91 (10.0) | 58 | 80 (10) |
| An OpenModelica car, exported with Euler | 91 (22) | | 80 |
| With CVODE | 4.8 (23) | | 4.3 |
| With CVODE and a drive shaft | 2.2 (20) | | 1.7 |
| With an integer ECU | 128 (17) | | 8.8 |
| With all of those | 9.2 (19) | | 8.6 |
| With CVODE; and the shaft, at `--bits 16` | 33; **65** | | 28; 70 |

The Euler car varies most: other runs made **76** and 87. The slowest `hard` vehicles have a drive shaft. A `hard` step takes 1.7 kB of scout traffic.
The OpenModelica cars are not in this repository, and were used in tuning.

Three [`exported`](../../docs/examples.md#exported-vehicles) vehicles, wired exactly, made **1.06 to 1.31** (17 to 29), or 1.0 to 1.2 with start-up. That is by
`python -m bench vehicles DIR --steps 2000 --at-once 1`, with seed 1, at `fcc9e03d` on [three shared cores](../exported-vehicles.md#the-baseline).

On a fake clock, 64 [drawn control systems](../models-that-foretell.md) with levels, relays, stops and residue make a median of 115 over 40,000 steps, and the slowest **21,** for an aim of 40.
An exactly wired `exported` vehicle that has [last night's rows](../last-nights-rows.md#measured) makes 330 to 380.

Pace falls smoothly with width. A loop of two units with 100, 500, 2,000 and 5,000 outputs each makes 211, 180, 82 and 38 steps a round trip
(10,000 steps at 40 ms, `1fa7271`, rows not checked).

**Without scouts,** by `python -m bench peers` at `63b9106`, three times on a quiet machine, a one-step ring took 1.03 round trips a step
(the target is 1.05), and HELICS 1.05. A chain of 180,000 steps took 4.0 to 4.3 s, and HELICS 55 to 62 s. On other machines HELICS took 24 to 71 s.
A ring with `delay_steps` = d makes 0.95 d steps
a round trip (`8c1959a`).

**Where scouts cannot gain,** by `python -m bench gainless 30 100 250 300` at `c69487d` and `eb49957`, they cost a run of 2 to 6 s at most 1%, even if they hang or crash.
Scouts that hang cost one of 15 to 19 s 3 to 4%.

**On a short link,** `python -m bench night --runs 20 --steps 2000 --brokers 3 --link-mbit-s 1 --seed 48618` took 21 s at `c69487d`, as did seed 90211. Without scouts it took 147 s (`393829d`).

### The night on separate machines

`convoy example NAME DIR --seed S` writes 400 runs of 180,000 steps, and `python -m bench deployed` times them. There were 31 virtual AMD EPYC machines with
240 cores, where the targets assume 256. Hosts had up to four cores, S3 vaults and round trips of 30 to 87 ms. Such machines' speed can differ twofold.
**Cores were [shared out in proportion to each party's work](../nights-with-newton.md#cores-in-proportion-to-work),** and not as in the example's own fleet.

| At `63b9106` | `night`, seed 810428 | `hard`, seed 552914 |
| --- | --- | --- |
| From submission to the last run saved | **5.7 min** | **8.2 min** |
| The target | 5 min | 8 min |
| The median run; the slowest 1% | 4.4; 5.2 min | 6.6; 7.7 min |
| Suppliers' CPU: real steps; scouts | **2.7; 8.7 h**, against a target of 9.9 in all | 0.8; 12.6 h |
| On suppliers' links | 62 GB, against 90 | 148 GB |
| Brokers' cores; a broker's peak memory | 30; 530 MB | 38; 410 MB |

Most of the night's last runs are drivers with a 50 µs pack, whose scout needs a whole core. The example's own fleet is slower: its ten cores at `durasim` need
about 10 minutes to compute their real steps once.

| Shortened | Measured | Target | Runs; steps; cores; commit |
| --- | --- | --- | --- |
| `hard`, with a broker machine and 5 of 86 hosts dead after 60 s | 191 s against 165: **15% longer**; the median run 6%. The longest pause was 7.8 s | 10% | 288; 60,000; 184; `63b9106` |
| `production`, against `hard` | 212 s against 170 | 1.5 times | 100; 60,000; 64; `0907a6a` and `523cf74` |
| `costly` | **93 s**; 81 s on other machines at `c69487d` | 83 s | 60; 6,000; 62, with 20 for the packs; `80361f2` |

### Many runs

| What | Measured | Target | Method |
| --- | --- | --- | --- |
| A shortened night of 400 runs, against its slowest run alone | 23 s against 4.1: **5.7 times** as long; 1.21 without scouts | 1.5 | `bench night --steps 1000 --alone`, `63b9106`, quiet; `393829d`, shared |
| Brokers' CPU a step, 4,000 runs against 400 | 0.50 times | 1.2 | `night` of 600 steps without scouts, 195 machines, `1575118` |
| Steps a second, 12 brokers against 3 | 122,700 against 38,400: **3.19 times** | 3.2 | `bench brokers`, separate machines, `1821819` |
| The busiest host's CPU over the mean | 1.04 to 1.09; **1.30** in one run of eleven | 1.2 | `bench balance`, `c97714f` and `1575118` |
| Runs regain 90% of their pace after their host slows fivefold | 15 s | 30 s | The same |
| A colleague's run behind 100 `campaign` runs | Starts in 0.6 s, and takes **3.9 times** as long as alone | 3 s; 1.5 | `bench campaign --runs 100 --steps 300 --colleague 25 --seed 77`, `c645b92a`, three shared cores; [more](../starts-and-shares.md) |
| A host's CPU for one guess and its answer, apart from its scout | 0.59 ms; 0.39 ms on a nearly full core | | `bench exchange`; `--copies 55`; `14548eb`, shared |
| A host's CPU for a run of two units and ten steps | **36 to 51 ms** | 25 ms | [`driver_figures.py tiny`](../driver.md), `8122ac7`, shared |
| Memory (PSS) for a small contained instance | 0.8 MB | | The same, with `crowd` |
| Median memory (PSS): broker, agent, an open model's worker | 183 to 228, 30 and 3 to 5 MB | | `bench night --steps 7000`, `63b9106`, quiet |

Memory does not grow with a run's length: a master had 63 MB at step 2.4 million, and 64 at 11.8 million (`05e2bff`, rows not checked).

A tester (a model) measured the brokers' peak memory at `5050032`, each time with a broker and a host killed.

| Load | Brokers' peak memory |
| --- | --- |
| A scenario just under each [limit](../../docs/scenarios.md#limits), but for the next two | 104 to 390 MB |
| The longest delay, and the longest `sample_steps` | 1.3 to 1.7 GB |
| 400 `production` runs of 300 steps, on 4 brokers and 35 hosts (rows not checked) | 171 MB |

### Recovery

From the fault until a step that was computed after it is saved. A silent host is given 4 s to come back.
The `bench images` rows are from three cores of a busy machine, at `e8c4a99` to `a597258`. The rows below them are older than images.

| Fault | Median | Worst | Target | Method |
| --- | --- | --- | --- | --- |
| A broker is killed under 400 runs with scouts | 1.0 to 1.1 s | 1.7 s | 2, 5 s | `bench takeover --faults 3`, `80361f2`, on 32 shared cores that it fills: seed 80505, used in tuning, with `--steps 6000`; and 160511, with `--steps 9000 --cut-supplier` |
| It is cut off, or paused | 1.4 to 1.6 s | 2.6 s | 2, 5 s | The same. One cut of three at `f1acc91` took **[8 s](../takeover.md)**. A stall of another broker's disk [would explain it](../bugs/118-slow-takeovers.md), but that is not proved. |
| One of three sites, 20 ms apart, is killed, cut off or paused under 40 runs | 1.4 to 2.3 s | 2.8 s | 10 s | `bench sites 3 3 3 --faults 3`, and `4 2 1`, `c868abe`, once each on 4 cores. A batch was accepted within 4.7 s of the fault. |
| The same with 5 replicas | 1.4 to 2.4 s | 5.8 s | 10 s | With `3 2 2 --replicas 5`, beside other work on those cores |
| A supplier is cut off, until `stalled` | 3.2 s | 3.5 s | 5 s | The same |
| It is healed | 1.3 to 2.8 s | 4.1 s | 5 s | The same |
| A host dies with its disk at step 150,000 of a 1 ms model that has seats and a log | 5.3 s | 5.9 s | 7 s | `bench images late`, twice |
| That model with 50 MB that change at 8 random places a step, at 200 Mbit/s | 7.6 s | 8.3 s | 10 s | `bench images large`, three times |
| The first, beside 300 small instances on that host | 7.0 s | **7.5 s** | 7 s | `bench images crowd`, twice. Their restores fill all three cores. |
| An open model of 80 µs with `exact_state`, at steps 70,000 to 78,000 | **8.6 s** | **8.8 s** | as by replay | `bench images open --at 60000 --steps 200000 --work 32000`, three times. With `--replay`, alternately: 8.2 and 8.5 s. |
| A host dies with four packs of 50 MB, at 200 Mbit/s | 7.3 s | 8.1 s | 15 s | `bench recovery heavy --no-scouts --runs 4 --together --round-trip-ms 150`, `45662ba` |
| The same of 24 runs, too quick for the link's share to carry their snapshots | **15.3 s** | **15.7 s** | 15 s | `bench recovery heavy --no-scouts`, `46659de`, quiet. The model's own steps take 13 s, and status expected 15.4. |
| That while other tenants contended for the cores | **26 s** | **28 s** | 15 s | `45662ba` |
| From snapshots on two cores | **20 s** | **31 s** | 15 s | `3d46aca` |
| 80 units land on one busy core | 8.8 s | **12 s** | 10 s | `bench heir`, `1575118`, shared |
| 308 do | **19 s** | **27 s** | 10 s | The same, with `--runs 600` |

A unit with 500 outputs and 2 µs a step replays 160,000 steps in 3.4 to 3.7 s (`e5f2cf4`, one killed worker, 20 ms away, shared).

So **a supplier with no core to spare misses the targets.** Snapshots slowed 24 `heavy` runs by 2.6% (`bench recovery snapshots`,
`45662ba`), or earlier **9%** on too few cores, against a target of 5%. They took at most 9.3% of the link. Each snapshot now also forks a clone of the worker, which those figures leave out.

### Commands

Median seconds from start to exit, on the night on separate machines, by `python -m bench commands` at `1575118`.

| Command | Seconds | Target |
| --- | --- | --- |
| `status` of 400 running runs | 0.27; with `--json` **up to 0.49** | 0.3 |
| `explain BATCH` | 0.8 to 1.1 | |
| A run of 180,001 rows as Parquet, CSV, MDF4 | 0.77, 1.7, 1.8 | 2 |
| All 400 as Parquet (9.9 GB) | 76 | |
| `compare` of two equal nights | 28 | |
| The dashboard: a run's first plot, later ones | 1.2, 0.13 | |

Where the whole night shares one machine, `status` takes **0.85 s** (`8c1959a`).

#### The evening and the morning

`python -m bench morning --streamed --runs 400 --steps 180000`, at `f17f05e` and `ce295a8` on 8 shared cores, with three checks and four figures a run. Six verdicts and three comparisons
were checked against their rows. Its loops are opened, which flatters the lines that read rows. The journal has [more](commands.md#the-evening-and-the-morning-in-full).

| What | Seconds | Target |
| --- | --- | --- |
| `check`, `submit` | 1.1, 1.6 | |
| `report`, in any format | 0.50 to 1.1 | 5 |
| `report --checks`, with a new limit and signal | 1.6; **5.3** on a busier machine | 5 |
| The same with a new `minus`, which reads every row | **17** | 5 |
| `report`, after the notes were deleted | **27** | 5 |
| `compare` with tolerances: equal nights; different ones | 43; 94 | |

#### Forecasts

The aim is an error of at most 25% once a tenth is done. At `bb4d220`, on five shared cores, three batches of 20 to 32 shortened runs were then off by +19%, **+26%** and **+102%**, and by at most 20%
from a quarter on. Of their 76 runs, 65 were within the aim.
The journal has [the method](forecasts.md#with-the-present-scouts).

### Chaos runs

Fourteen [chaos](../../docs/chaos.md) [records](../promise-list.md#the-records), at `ecf05cf` to `ccca5b5` and mostly on overloaded cores, made 203 faults and compared 6.1 million rows.
No row was wrong or lost, but **four broke a rule:** in three, runs stood still, and in one a run's `repeated_step` was wrong, which is fixed. That list has the later records too.

Separate machines were last tried at `8c1959a`, with other scouts, where runs saved nothing for many seconds after a fault. Each [simulator](../../docs/testing.md#the-simulators) then passed 100,000 seeds.

With 200 loops for each host's core and no fault (`python -m bench standstill`, `d58b229`, a shared machine), the median run's longest pause was
2 to 3 s, as without scouts, and the worst **6.6 s**. Such pauses are [a known issue](../../docs/known-issues.md). Starting 320 runs there took 14 s without scouts, and 16 to 22 s with them.

### What the fixes cost

The fixes of 0.5.0, mainly [computing twice](../../docs/architecture.md#computing-twice), cost these ratios: `07ec8d4` over `86f7b32`, medians of three turns each on one quiet machine.
The journal has [the commands, the ranges and every run](cost-of-the-fixes.md#medians-of-the-last-timing).

| Example | The batch's time | Workers' CPU, with scouts | Brokers' CPU |
| --- | --- | --- | --- |
| `night`, `hard` | 1.15 | 1.24, 1.27 | 1.22, 1.18 |
| `costly` | 1.19 | 1.20 | 1.54 |
| `chain` | 1.16 | about 2 | |

When a host died near step 60,000 of a model of 80 µs a step, a restore paused its run for **11.3 s**, where it had taken 5.8. That has [since been mended](../../docs/performance.md#recovery) for the most part.

Confining an instance that needs it takes [7 ms](../own-namespaces.md), or 16 with a forwarded server, to which each round trip takes 50 µs more (`python -m bench instances`).

### Public FMUs

At `bc8a82f`, fleets were offered [118 public FMUs](public-fmus.md) from Dymola, Simulink, OpenModelica, 20-sim and
other exporters, and their hosts were killed. They are the test data of OMSimulator, libcosim, Maestro and PythonFMU, and the
Reference FMUs. `python -m fmi.public_fmus` in `tests/` does the same with a fleet for each.

99 ran and recovered, and the 89 that could be compared gave FMPy's bits, as did 14 coupled systems. Two fail in FMPy too, and 17 were
[refused](../../docs/fmus.md#what-is-accepted). A sample of 30 did the same as an ordinary user, with and without namespaces.

At `9d1f2c8`, of those that declare state serialisation, 8 crashed and 4 went wrong after a restore. In the coupled systems, scouts
made 1 to 59 steps a round trip.

At `f53021f`, `journal/experiments/ssp_peers.py` found three imported SSP systems within 1.1e-4 of libcosim, which steps as Convoy does.
Transients differed from OMSimulator's by up to 13%.
