# Figures: the log, the vault, the relay and the models

A record up to release 0.3.0, which is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

## The log

These are for the log alone, on AMD EPYC virtual machines with ext4. The first table is from a busy one with 32 cores,
at `fbe9729`, and the rest from one with 8, as of `c71ae66`.

| From a broker's death until each of its logs saves again | Median | Worst |
| --- | --- | --- |
| 400 logs, killed | 0.32 to 0.37 s | 0.37 s |
| 400 logs, silent | 1.28 to 1.35 s | 1.35 s |
| 1,500 logs, killed | 0.52 to 0.94 s | 1.01 s |
| 1,500 logs, silent | 1.46 to 1.58 s | 1.59 s |

`python journal/experiments/log_failover.py FOLDER [LOGS]`, nine runs of each: three newly started brokers on one machine, and two 10 kB
appends a second to each log. With 400 logs, that takes 18 to 24% of a core for each broker.

| Records in a commit | 40 of 1 kB | 40 of 10 kB | 40 of 64 kB | 8 of 1 MB |
| --- | --- | --- | --- | --- |
| MB/s | 21 | 96 | 247 | 313 |
| Median commit, ms | 1.6 | 2.7 | 6.7 | 14.4 |

`python journal/experiments/log_store.py FOLDER`. A start with 100,000 ended logs takes 1.3 s and 69 MB. An emptied broker is
refilled at up to 500 ended logs a second.

## The vault

`journal/experiments/vault.py`, at `f71c888`: seaweedfs 4.18 behind a relay of 200 Mbit/s and 60 ms, on a shared 32-core x86-64
machine under other load. Each state is 50 MB of random bytes, of which a contiguous third changes. The slower of two runs.

| | Time | Traffic | Of the link |
| --- | --- | --- | --- |
| Four hosts upload a first snapshot each | 91.5 s | 201.0 MB up | 8.8% |
| They upload the next | 30.7 s | 67.6 MB up | 8.8% |
| A fifth host restores all four from nothing | 9.0 s | 200.6 MB down | 89.3% |
| It restores them, given their states at step 0 | 3.9 s | 67.9 MB down | 69.9% |
| It uploads the next four | 34.2 s | 67.8 MB up | 7.9% |
| One host stores 1,000 snapshots of 500 bytes | 16.6 s | 1.7 MB up | 0.4% |
| Another restores 300 of them | 2.4 s | 0.5 MB down | 0.9% |
| A host that is told of a 5 Mbit/s link stores such snapshots without pause | 40.8 s | 1.2 MB up | 4.6% |

A state whose changes are scattered over all its pages is sent whole each time.

## The relay

Measured with `journal/experiments/relay.py` as of `30ba688`, on an idle 32-core AMD EPYC virtual machine; medians of three runs:

| Case | Result | Relay's CPU |
| --- | --- | --- |
| Round trip of 60 ms, idle line | 0.34 ms too long | |
| Round trip of 20 ms, beside 100 busy connections | 0.47 ms too long (3.3 ms at worst) | |
| 14 suppliers, 3,000 connections, 200 B packets | 275,000 packets/s, of 300,000 offered | 4.2 cores |
| The same with 16 kB packets | 3,800 MB/s | 5.8 cores |
| A 200 Mbit/s line, full both ways | 199 Mbit/s each way | 0.2 cores |

## The night's suppliers and models

| Supplier | Hosts | Round trip (ms) | Models, with the cost of a step in µs |
| --- | --- | --- | --- |
| `voltcell` | 5, of 4 cores | 60 | `cells` 2.5; `cells_fine` 51, in one run of 10 |
| `cellguard` | 10 | 45 | `bms` 0.3, which cannot save its state; `range` 0.3 |
| `driveline` | 14 | 35 | `inverter` 2.3 |
| `rotorwerk` | 22 | 50 | `motor` 3.7; `gearbox` 1.8 |
| `pilotlab` | 10 | 20 | `driver` 0.3; `route` 0.1; `weather` 0.1 |
| `roadform` | 8 | 25 | `body` 0.7; `brakes` 2.0 |
| `aquaflux` | 9 | 55 | `pump` 0.6; `hose` 0.5 |
| `finwerk` | 26 | 40 | `radiator` 8.8 |
| `thermaplate` | 14 | 30 | `cold_plate` 0.9; `jacket` 0.9; `cell_plate` 0.6 |
| `coldloop` | 12 | 70 | `chiller` 0.2 at rest, with an adaptive solver |
| `aeroclima` | 40 | 65 | `hvac` 9.1 |
| `cabinetics` | 8 | 80 | `cabin` 3.1 |
| `ampwise` | 7 | 50 | `control` 0.4; `dcdc` 0.7 |
| `durasim` | 10 | 75 | `tyres` 1.3; downstream, `ageing` 196 in one run of 10 and `acoustics` 1,040 in one of 20 |

Costs are from `python -m bench models` as of `c95b747`, on one core of a virtual x86-64 Intel Xeon, with GCC 12.
They are arithmetic that changes the outputs. The companies are invented, and the models are plausible, not validated.

The full fleet has 195 hosts that offer 210 cores, and 12 brokers. With `--runs` it grows or shrinks in
proportion, within 2 to 40 hosts a supplier and 3 to 32 brokers.

### A costlier model in the loop

Most models have a parameter `substeps`, and their cost is proportional to it. For the pack:

| Model | Same as `cells` with | µs a step |
| --- | --- | --- |
| `cells_fine` | `substeps = 60` | 51 |
| `cells_finest` | `substeps = 1170` | 970 |
| `cells_heavy` | `substeps = 55`, and 50 MB of incompressible state, a third of which is rewritten every 30 simulated seconds | 50 |
