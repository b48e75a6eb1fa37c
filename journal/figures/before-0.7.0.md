# The figures from before 0.7.0

These stood in [the manual](../../docs/performance.md) until 0.7.0, which keeps only the main ones. Apart from the recoveries at `5977bb0a`, they are from before every step was computed twice.
Unless it says otherwise, a figure is from one run on a fleet, on a seed not used in tuning, and every result equalled `convoy reference`.
Machines are virtual, with up to 32 AMD EPYC cores, and shared with other work unless called *quiet*. Missed targets are in bold.

## One vehicle

Steps a round trip, with scout steps for each real one in brackets. Suppliers are 60 ms away, and a run has 30,000 steps. Lockstep makes 1, and HELICS 3.6.1 about 0.9.
These are geometric means by `python -m bench vehicles --seed 185051`, at `49b32670` on 12 to 24 cores. [0.4.0 made more](closing-timings-0.6.0.md#one-vehicle), except in the first row.

| Vehicles | Measured | Slowest | Target |
| --- | --- | --- | --- |
| `hard`, 24 | 60 (16.2) | 49 | 40 (22); slowest 20 |
| `driver`, 3 | 92 (12.9) | 87 | 90 |
| `thermal`, 3 | **121 (10.6)** | 112 | 130 (10) |
| `driver --pack cells_fine` (50 µs), 3 | **56.5** | 55.5 | 60 |
| `hard --bits 32`, 8, with resolutions | **58.5** (7.5) | 45 | 80 (10) |

Three [`exported`](../../docs/examples.md#exported-vehicles) vehicles, wired exactly, made **1.06 to 1.31** (17 to 29), or 1.0 to 1.2 with start-up. That is by
`python -m bench vehicles DIR --steps 2000 --at-once 1`, with seed 1, at `fcc9e03d` on [three shared cores](../exported-vehicles.md#the-baseline).
With [two tunings by `convoy tune`](../tuning.md#what-it-wrote-for-unseen-families), five whole runs that it had not seen made a median of **27.5,** and the icy one **13.9,** for aims of 30 and 12.
All CPU was **8.1** times the untuned plain loop's, for an aim of 8 (seed 845027, side by side on six shared cores, `3792174b`, once, without `convoy reference`).
In a plain loop, 12 of 16 dry runs kept within 1%. Four moved by 2%, and four icy ones by 16 to 21%, much as by last bits alone.

On a fake clock, 200 [new cars, trucks and buses](../rounded-loops.md#200-vehicles-at-full-length) make a median of 104 over 180,000 steps, and the slowest **38,** for aims of 100 and 40 (`370c3fd6`). Scouts were tuned in part on their kind.
Twenty [presses, grids, heating networks, drives and reactors](../last-bits-foretold.md#at-full-length) make 100 and **15** over 180,000 steps, though scouts were tuned on their kind.
An exactly wired `exported` vehicle that has [last night's rows](../last-nights-rows.md#measured) makes 330 to 380.

**Without scouts** (`bench peers`, `2c332a59`, three times), a one-step ring took **1.05 to 1.07** round trips a step with start-up, for an aim of 1.05, and HELICS 1.06 without.
A chain of 180,000 steps took 5.2 to 5.7 s, and HELICS 52 to 62 s, or 24 to 71 s on other machines.

**Where scouts cannot gain** (`bench gainless 30 100 250 300`, `eb49957`), they cost a run at most 1%, or up to 4% if they hang.

## The night on separate machines

These used no earlier night's rows. They are by `python -m bench deployed` and `pace`, once each, on 256 cores with three sites and round trips of 25 to 90 ms. Each party's share of the cores came from [one pilot](../../docs/deploy.md#size-it).
Some groups were then computed only once, so expect to need more cores for the same times.
Every run that was [checked](at-full-size.md#the-release) equalled the reference: all of tuned `exported` and of `hard` without faults, 380 of `night`, and samples of the rest.
The 20 runs of `night` with a 1 ms model were not checked there. [Similar runs were checked on one machine](../bugs/2001-twenty-runs-of-the-full-night-were-not-checked.md).

| Batch | Measured | Target | Commit |
| --- | --- | --- | --- |
| `night`, 400 runs of 180,000 steps | 4.96 min | 5 min | `49b32670`, with [one fix](../bugs/1831-a-late-move-costs-a-second-computation.md) |
| `hard`, likewise | **6.2 min** | 5 min | `49b32670` |
| That, losing in turn a site, 5% of the hosts, and 0.5% of packets | The longest pause 8.3 s | 10 s | `971ae537` |
| `exported`, likewise, with [those two tunings](#one-vehicle) | **20.3 min** | 20 min | `49b32670` |
| That, wired exactly | 4.4 hours, extrapolated from a minute | | The same |
| `campaign`, 100,000 shuffled runs, losing a site | 27 min | 30 min | The same |
| 96 brokers, 1,008 hosts, 212 cores: an idle broker | 0.10 cores; the busiest 0.145 | 0.15 | The same |
| Tiny runs a second there | 590, or **1.0 times** 12 brokers'; with 56 hosts 700, or **1.2 times** | 6.5 | `49b32670` |

## Many runs

| What | Measured | Target | Method |
| --- | --- | --- | --- |
| A small batch's time, with masters near its suppliers | 0.64 to 0.83 | | [`bench near`](../near-masters.md#figures), `2c332a59` |
| The busiest host's CPU over the mean | 1.04 to 1.09; once in eleven **1.30** | 1.2 | `bench balance`, `1575118` |
| A colleague's run behind 500 `campaign` runs | Starts in 0.6 s; as long as alone | 3 s; 1.5 | [`bench fair --steps 600`](../fair-shares.md), `1859b35e`, shared |
| A broker after 100,000 tiny runs; `report` | 286 MB; 8 to **14 s**, extrapolated from 10,000; **38 s** for `campaign` on separate machines | 1 GB; 10 s | [One batch](../cost-of-a-campaign.md), shared |
| A host's CPU for a run of two units and ten steps | **29 to 41 ms** | 25 ms | [`driver_figures.py tiny`](../driver.md#a-third-try), `3792174b`, shared |
| A feed-forward night of pure models: CPU over its steps' | **2.8 to 3.0** | 2 | [`pure_night.py`](../pure.md#measured), `94582fb2` |
| A loop whose model appends to a log, even of 100 MB | 1.3 to 1.9 s; without, 1.4 to 1.7 | Twice | [`runner_figures.py logs`](../runner.md#remeasured), likewise |
| Memory (PSS) for a small contained instance | 0.8 MB | | `driver_figures.py crowd` |

Memory does not grow with a run's length. At the [limits](../../docs/scenarios.md#limits) of a scenario, a broker's peak was 104 to 390 MB, or 1.7 GB with the longest delay (`5050032`).

## Recovery

From the fault until a step that was computed after it is saved. A silent host is given 4 s to come back. `open` ran on four cores at `94582fb2`, and four times more at `12a5c637`.

| Fault | Median | Worst | Target | Method |
| --- | --- | --- | --- | --- |
| A broker is killed under 400 runs | 1.0 to 1.1 s | 1.4 s | 2, 5 s | `bench takeover --faults 3`, `49b32670`, quiet, twice |
| It is cut off, or paused | 1.1 to 1.6 s | 4.0 s | 2, 5 s | The same |
| One of three sites is lost under 40 runs | 1.4 to 2.4 s | 2.8 s; 5.8 s with 5 replicas | 10 s | `bench sites 3 3 3 --faults 3`, `4 2 1`, `3 2 2 --replicas 5`; `c868abe`, 4 cores |
| A supplier is cut off, until `stalled` | 3.2 to 3.6 s | 4.5 s | 5 s | With `--cut-supplier`, `1859b35e`, three times |
| It is healed | 1.6 to 3.5 s | **7.0 s** | 5 s | The same |
| A host dies with its disk near step 15,000 of a 0.8 ms [pure](../../docs/snapshots.md#restoring) model | 6.5 s | 6.6 s | 7 s | `bench images late --at 15000 --steps 60000 --pure`, `5977bb0a`, quiet, three times |
| That of a model that keeps a log, with a second host all along | 7.0 s | **7.3 s** | 7 s | The same, with `--second` for `--pure` |
| With one that has just come, so that it replays for at least 12 s | **18.6 s** | **19.4 s** | 7 s | The same, with neither |
| The pure model without snapshots, likewise | **20.1 s** | **20.1 s** | 7 s | The same, with `--pure --replay` |
| An open model of 80 µs with `exact_state`, near step 74,000; it ends 7 s sooner than by replay | 7.5 s | **8.0 s** | as by replay: 7.4, 7.8 s | `bench images open --at 60000 --steps 100000 --work 32000 --finish` |
| 308 units replay on one busy core, without images | **19 s** | **27 s** | 10 s | `bench heir --runs 600`, `1575118` |

**A supplier with no core to spare misses the targets.** Before images, `bench recovery heavy` took up to **31 s** on two cores, for a target of 15.

## Commands

Median seconds, on the night on separate machines, by `python -m bench commands` at `1575118`.

| Command | Seconds | Target |
| --- | --- | --- |
| `status` of 12 and 400 ended runs, quiet, at `1859b35e` | 0.27, **0.32** | 0.3 |
| `status` of 400 running runs | 0.27; with `--json` **0.49**; all on one machine **0.85** | 0.3 |
| A run of 180,001 rows as Parquet, CSV, MDF4 | 0.77, 1.7, 1.8 | 2 |
| All 400 as Parquet (9.9 GB) | 76 | |
| The dashboard: a run's first plot, later ones | 1.2, 0.13 | |

### The evening and the morning

By `python -m bench morning --streamed --runs 400 --steps 180000`, at `f17f05e` and `ce295a8` on 8 cores. Its loops are opened, which flatters the lines that read rows.

| What | Seconds | Target |
| --- | --- | --- |
| `check`, `submit` | 1.1, 1.6 | |
| `report`, in any format | 0.50 to 1.1 | 5 |
| `report --checks`, with a new limit and signal | 1.6; **5.3** on a busier machine | 5 |
| The same with a new `minus`, which reads every row | **17** | 5 |
| `report`, after the notes were deleted | **27** | 5 |
| `compare` with tolerances: equal nights; different ones | 43; 94 | |

An [archive](../../docs/archive.md) in a local folder takes 130 MB or 2,000 small runs a second on 2 cores, and large batches are read **45%** slower from it, by [`python -m bench archive`](../archive.md#figures).

### Forecasts

The aim is an error of at most 25% once a tenth is done. [Three short batches](forecasts.md#with-the-present-scouts) at `bb4d220` were then off by +19%, **+26%** and **+102%**, and by at most 20% from a quarter on.

## Chaos runs

Fourteen [chaos](../../docs/chaos.md) runs, at `ecf05cf` to `ccca5b5` and mostly on overloaded cores, made 203 faults and compared 6.1 million rows.
No row was wrong or lost, but **four broke a rule:** in three, runs stood still, and one status was wrong. [The records](../promise-list.md#the-records) include later ones.
[Power cuts on separate machines](power-loss-and-images.md) lost no saved row.

With 200 loops for each core and no fault (`bench standstill`, `d58b229`), the median run's longest pause was 2 to 3 s, and the worst **6.6 s**.

## Public FMUs

At `12a5c637`, fleets were offered [129 public FMUs](public-fmus.md#recount-with-images), and their hosts were killed (`python -m fmi.public_fmus` in `tests/`).
98 ran and recovered, 97 of them from an image, and the 83 that could be compared gave FMPy's bits. Two fail in FMPy too, and 29 were [refused](../../docs/fmus.md#what-is-accepted).

At `f53021f`, `journal/experiments/ssp_peers.py` found three imported SSP systems within 1.1e-4 of libcosim, which steps as Convoy does.
Transients differed from OMSimulator's by up to 13%.
