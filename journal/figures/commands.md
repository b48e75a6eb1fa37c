# Figures: commands and the dashboard

A record up to release 0.3.0, with a last section on 0.6.0. It is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

## Commands

Median seconds of each command from start to exit, and in brackets of its API call on an open client, at `1575118`. Python's start and
imports are 0.12 to 0.2 s of any command but `--help`.

- **Small:** six `demo` vehicles, by `journal/experiments/client.py small faults`, on 6 cores of a busy 32-core AMD EPYC machine.
- **Full:** the night on separate machines, by `python -m bench commands PROFILE`, from a machine of 2 cores
  beside the brokers, which also served the vaults. A range is of four samples in two nights, one of them after a broker machine was lost. The finished night
  has 72 million rows, and that machine is still dead.

| Command | Small, running | Full, running | Full, finished |
| --- | --- | --- | --- |
| `--help` | 0.06 | 0.08 to 0.10 | 0.06 |
| `status` | 0.17 (0.004) | **0.26 to 0.27** (0.04 to 0.06) | 0.21 (0.02) |
| `status last` | 0.15 (0.005) | 0.22 to 0.30 (0.05) | 0.18 (0.01) |
| `status --json` | 0.15 (0.004) | 0.30 to 0.49 (0.08 to 0.16) | 0.30 (0.08) |
| `status RUN` | 0.15 (0.002) | 0.20 to 0.27 (0.01 to 0.02) | 0.28 (0.003) |
| `hosts`, `batches`, `models` | 0.15 to 0.17 (0.003) | 0.18 to 0.32 (0.01) | 0.20 to 0.23 (0.01) |
| `explain BATCH` | 0.20 (0.016) | 0.8 to 1.1 (0.6 to 1.0) | 0.72 (0.45) |

The aim for `status` is 0.3 s. Its median meets that narrowly on the full night; the worst of those 60 commands took 0.35 s, and **`--json` misses it.**
With one of three brokers dead, cut off or paused, the worst of 12 on a small fleet took 0.16, 0.19 and 0.19 s.

From the finished night; the run has 180,001 rows of 39 signals:

| Request | Seconds | Worst of 3 | Files | Peak memory |
| --- | --- | --- | --- | --- |
| A run as Parquet; the aim is 2 s | **0.77** | 1.3 | 34 MB | 196 MB |
| A run as CSV | 1.7 | 2.1 | 123 MB | 184 MB |
| A run as MDF4 | 1.8 | 2.5 | 58 MB | 292 MB |
| A run as a DataFrame | (0.84) | | | |
| `compare` of a run with itself | 0.76 | 0.80 | | 81 MB |
| All 400 as Parquet, once | 76 | | 9.9 GB | 475 MB |
| `compare` of two equal nights, once | 28 | | | 92 MB |

### On one machine

Where brokers share saturated cores with 195 hosts, **`status` misses the aim.** This is one run of `journal/experiments/client.py night --shared` at `8c1959a`,
on a 32-core AMD EPYC machine that ran nothing else. The client had four of the cores. The night was cancelled after 1.8 million rows, and all were checked.

| Command | Small night | Full night |
| --- | --- | --- |
| `check` | 0.16 (0.019) | 1.6 (1.4) |
| `explain` of files | 0.19 (0.022) | 2.0 (1.7) |
| `submit` | 0.24 | 2.1 |
| **While the runs go** | | |
| `status` | as above | **0.85** (0.28) |
| `status RUN` | as above | 0.69 (0.15) |
| `explain last` | as above | 4.1 (3.6) |
| `cancel` | 0.18 | 4.2 |
| **Afterwards** | | |
| `status` | 0.13 (0.002) | 0.26 (0.011) |
| `results --partial` | 0.39 (0.15) | 7.9 (7.4) |
| `compare` | 0.27 (0.076) | 2.7 (2.5) |
| `rerun` | 0.19 | 1.4 |
| `delete` | 0.14 | 0.32 |

## The dashboard

`journal/experiments/dashboard.py` at `1575118`, on 6 cores of a busy 32-core AMD EPYC machine, with three brokers and the
browser on those cores. The run is the `delayed` example: 180,001 rows of 29 signals. The batches are the same
vehicles, with four running and the rest queued. Times are medians of 5, or of 3 for downloads; a "first" is one
sample. Each request opens its own TLS connection.

The *longest turn* is the most CPU time that the broker's event loop took between two wake-ups of a 1 ms timer, whatever it
was doing. A static file shows the floor.

| Request | Time | Size sent | Longest turn |
| --- | ---: | ---: | ---: |
| A static file | 4 ms | 10 kB | 2.0 ms |
| The first request, which starts the analyst | 172 ms | | 1.8 ms |
| Batches, load, a run's status or its outline | 5 to 7 ms | up to 3 kB | 2.0 ms |
| Plot of 4 signals, first | 168 ms | 116 kB | 1.8 ms |
| The same again | 8 ms | 116 kB | 2.0 ms |
| Plot of 24 signals of that run | 25 ms | 551 kB | 2.0 ms |
| Zoom to 1,000 rows | 6 ms | 37 kB | 1.9 ms |
| The run as Parquet | 0.23 s | 24 MB | 2.1 ms |
| The run as CSV | 0.63 s | 92 MB | 1.8 ms |
| 400 open runs | 96 ms | 3 kB | 2.6 ms |
| 400 ended runs, first and again | 84 and 7 ms | 3 kB | 2.6 and 2.0 ms |
| 4,000 open runs | 0.99 s | 25 kB | 11 ms |
| 4,000 open runs, for a second viewer | 28 ms | 25 kB | 2.0 ms |
| 4,000 ended runs, first and again | 0.96 s and 26 ms | 25 kB | 6.3 and 2.7 ms |

With 4,000 open runs on three brokers, a second with no request also has a turn of 11 to 15 ms: the broker's own tick.
The analyst peaked at 220 MB over all of this.

| Page, from a blank tab to drawn, with the analyst's caches warm | Time |
| --- | ---: |
| 400 open runs | 0.14 s |
| 4,000 open runs | 0.22 s |
| Signals | 0.17 s |
| Coupling | 0.14 s |
| Suppliers | 0.13 s |

On the full night, with all 400 running, `python -m bench commands` gave 0.16 to 0.19 s for the batch's status, 1.0 to 1.2 s for a run's first
plot, and at most 0.13 s for further plots and zooms. Once it had finished, the first plot of 180,001 rows took 0.59 s.

The tests run in Chromium. Signing in, every page, zooming and a download were also tried in Firefox 157. If another
browser does not keep the cookie at `convoy.localhost`, the login page says so.

## Submitting, and handing runs over

`python journal/experiments/submission.py`, as of `8ccd868`: the night's scenarios on three brokers with no hosts, on 32 idle AMD EPYC
cores. Medians of three runs, with the range for submitting.

| Runs | Brokers up | Submit | Status | Cancel | Longest that a broker was held up |
| --- | --- | --- | --- | --- | --- |
| 1 | 3 | 63 ms (45 to 66) | 2 ms | 5 ms | 2 ms |
| 400 | 3 | 0.67 s (0.52 to 0.86) | 28 ms | 0.12 s | 56 ms |
| 400 | 2 | 0.75 s (0.73 to 0.90) | 52 ms | 0.15 s | 83 ms |
| 4,000 | 3 | 4.6 s (4.5 to 7.4) | 0.36 s | 2.2 s | 0.33 s |
| 4,000 | 2 | 6.4 s (6.2 to 7.0) | 0.56 s | 1.5 s | 0.44 s |

`python journal/experiments/handover.py`, as of `8ccd868`: 60 runs under way on three brokers, on a busy 32-core machine, each broker in
turn. Status was polled throughout; no run was shown as stalled for want of a broker, or rebuilt a unit.

| | Until its runs have new masters | From its restart until masters are even |
| --- | --- | --- |
| SIGTERM | 0.07 to 0.10 s | 4.8 to 6.2 s |
| SIGKILL | 0.62 to 0.67 s | 5.1 to 5.6 s |

## Loading scenarios

CPU seconds on one core of a shared Intel Xeon, from `journal/experiments/scenarios.py` as of `f2f770b`. Loading happens on
the client, and resolving on a broker.

| | Load | Resolve |
| --- | --- | --- |
| 400 files of 25 units and 75 connections | 0.76 | 0.32 |
| The same as one sweep | 0.03 | 0.30 |
| 1,000 units and 50,000 connections | 0.78 | 0.28 |
| A table of 500,000 rows | 3.3 | under 0.01 |

## The evening and the morning, in full

`python -m bench morning`, and with `--streamed --runs 400 --steps 180000`, at `f17f05e` on 8 shared cores, with three checks and four
figures a run. The full night's first two lines are from `ce295a8`. Six verdicts and three comparisons were checked against their rows.
The full night's loops are opened, so its rows lie in larger records than a real night's, which flatters the lines that read them.

| Seconds | 12 runs of 3,000 steps | Full night | Target |
| --- | --- | --- | --- |
| `check`, `submit` | 0.42, 0.80 | 1.1, 1.6 | |
| `report`, as the last run ends | 0.36 | 0.93 | 5 |
| Again, as JSON, XML, CSV, HTML or Parquet | 0.32 to 0.68 | 0.50 to 1.1 | 5 |
| `report --checks`, with a new limit and signal | 0.36 | 1.5 | 5 |
| `report --checks`, on runs submitted without checks | 0.31 | 1.6 | 5 |
| The same with a new `minus`, which reads every row | 0.32 | **17** | 5 |
| `report`, after the notes were deleted | 0.33 | **27** | 5 |
| `rerun --failed`, until 1 or 8 runs are accepted | 0.31 | 0.52 | |
| `compare` with tolerances: two equal nights | 0.36 | 43 | |
| With a night in which every run differs | 0.59 | 94 | |

On a busier machine, at `ce295a8`, the two `--checks` reports without a new `minus` took 4.1 and **5.3 s**. Noting a night without
checks took the judges 30 CPU-seconds.

## Release 0.6.0, by command line, Python and HTTP

Median seconds of three tries, or both of two, at `29f082f4` and `35fd0d46`. The batches are the `campaign` example's `derating` study: 5 units, 100 steps, five Sobol draws,
and a new seed each time. Three brokers, five hosts and the client shared **two cores of a busy machine,** with no added delay, so compare along a row only.
Python's client is open already, and HTTP is one `curl`, which cannot pause, resume or cancel.

| Request | Runs | Command line | Python | HTTP |
| --- | --- | --- | --- | --- |
| Submit a sampled sweep | 10 | **3.3** | 0.14 | 1.6 |
| | 100,000 | 19 | 20 | 16, 18 |
| Pause, just after that | 10 | 0.61 | 0.08 | |
| | 100,000 | 3.1; once 6.6 | 0.58 | |
| Resume | 10 | 0.28 | 0.06 | |
| | 100,000 | 0.58 | 0.28 | |
| Cancel | 10 | 0.35 | 0.16 | |
| | 100,000 | 6.9 | 5.4 | |
| Status | 10 finished | 0.25 | 0.003 | 0.03 |
| | 1,000 finished | 0.22 | 0.003 | 0.02 |
| | 100,000 paused | 0.43 | 0.10 | **4.1, and now 0.11** |
| Every run's full status | 10 finished | 0.29 | 0.004 | 0.03 |
| | 1,000 finished | 0.27 | 0.03 | 0.06 |
| | 100,000 paused | 6.1 | 4.9 | 6.2 |
| Report | 10 finished | 0.36 | 0.014 | 0.04 |
| | 1,000 finished | 0.39 | 0.07 | 0.13 |
| | 100,000 paused | 4.3 | 5.2 | 5.1 |
| A result as Parquet | 1, of 101 rows | 0.44 | 0.03 | 0.10 |
| | 1, of 180,001 rows | 0.83 | 0.26 | 0.41 |
| A result as CSV | 1, of 101 rows | 0.53 | 0.02 | 0.09 |
| | 1, of 180,001 rows | 1.3 | 0.56 | 0.83 |
| A batch as one table | 10 | 0.78 | 0.11 | |
| | 1,000 | 5.7, 5.8 | 5.1, 5.2 | |

Ten short runs and the long one equalled `convoy reference`, and all three ways gave the same bits. The large batches' rows were not checked.

- **The worst gap was HTTP's status,** at 40 times Python's. Even with `brief` it listed every run, to a program that only polls for `ended`. `summary=true` now counts them, as the client does.
- **A small sampled sweep pays for importing `scipy.stats`,** 1.8 s here. That stays: avoiding it would mean writing Sobol sequences and distributions ourselves.
- The commands' pause of 100,000 runs is slower than Python's. Its cause was not measured; the command starts on the cores on which the first runs are starting.
