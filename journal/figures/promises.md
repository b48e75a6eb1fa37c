# Figures: chaos runs and the simulators

A record up to release 0.3.0, which is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

## Chaos runs

All 23 rules were checked on 8c1959a, with scouts and moves on. **"Others go on" was broken in two of the three records with
400 open runs.** The other 22 rules held in every record. The
[journal](../checking-the-promises.md#a-fourth-check-for-030) has the earlier commits, and what they broke.

| Machines, and open runs | One, up to 40 | One, 400 | Separate, 100 | Separate, 400 |
| --- | --- | --- | --- | --- |
| Records | 30 | 2 | 2 | 1 |
| Times that "others go on" was broken | 0 | **56** and 0 | 0 | **30** |
| Faults | 526 | 30 | 51 | 45 |
| Runs finished | 2,047 | 956 | 1,552 | 1,264 |
| Statuses | 1,449,640 | 1,217,903 | 1,820,018 | 2,943,322 |
| Those that had to be null | 551 | 1,028 | 5,472 | 26,707 |
| Those that had to name a supplier | 15,131 | 0 | 28,214 | 61,624 |
| Those that had to go on | 185,980 | 354,031 | 335,327 | 326,292 |
| Rows compared | 10.0 million | 2.0 million | 4.2 million | 3.0 million |
| Recoveries (from snapshots) | 533 (41) | 1,183 (0) | 1,219 (138) | 4,038 (343) |
| Moves | 270 | 833 | 380 | 1,444 |
| Brokers added; founders removed | 29; 12 | 3; 2 | none | none |

Seats were limited only in the first column, and the queue's order had only 16 pairs of runs to go on.

The pauses that broke the rule are not fixed. All were on hosts far short of CPU, and within a minute of a fault. The runs
showed `running` meanwhile, and then went on.

| Where | Pauses | After |
| --- | --- | --- |
| Separate machines | 13, all of costly motors, for up to 25 s | A host's death, which put 347 motors, 112 of them costly, on a core that had 40. |
| Separate machines | 17, all of runs with scouts, until up to 23 s after it | The brokers and five suppliers lost power together. |
| One machine, 6 cores | 56, all of runs with scouts, the longest 17 s or more | Various faults, with the machine's load in the hundreds. |

df5bf20 then changed which of three or more hosts inherits a unit. It kept every rule in four records on one machine (seeds 99701
to 99704, `night --runs 100`, up to 10 hosts a supplier), with 73 faults and 584 recoveries. It was not checked on separate machines.
Nor was 8787465, which changed how brokers remember a new model. It kept every rule in three records on one machine (seeds 99901 to 99903).

**One machine:** 6 or 8 cores of EPYC virtual machines, with folders as vaults. `convoy fleet chaos --seconds 75` ran seeds 98206 to
98216, 99303 to 99311 and 99507 to 99516, on `night`, `demo`, `delayed`, `chain` and `exact`. They had 3 to 6 brokers, 3 or 5
replicas, and gaps of 1 to 8 s, with and without a witness. The large ones were seeds 96400, on 6 cores, and 98400, on 8:

```sh
convoy fleet chaos --dir D --example night --runs 40 --steps 1500 --brokers 6 --open-runs 400 --gap 5 --seconds 150 --seed 96400
```

**Separate machines:** EPYC virtual machines for brokers of 2 cores, for 28 hosts of the night's suppliers (1 core, and 2 for
`voltcell`) 25 to 70 ms away, for two bystanders, and for the recorder with an S3 vault. That is a seventh of the night's hosts.
`convoy fleet record` drew from ten vehicles of 1,500 steps, two with a costly motor, and two `exact` loops.

| Seed | Brokers and replicas | Open runs | Faults |
| --- | --- | --- | --- |
| 8301 | 3 | 100 | Three times in 300 s, a broker and a host with 53 to 80 motors were killed as the vault came out of a hang. The longest pause was 9.2 s. |
| 8501 | 3 | 100 | That once, and those below, in 390 s. |
| 8402 | 5 | 400 | The same, with two brokers hit where 8501 had one. |

| Victim | Faults there |
| --- | --- |
| Brokers | Killed, stopped, paused, and back with old, empty and damaged disks. Power loss, which dropped unsynced writes: of a minority, and twice of all. A minority cut off; a split with no majority; one direction; one cut from a supplier. |
| Hosts | Killed, paused, drained, and back with old, empty and damaged disks. Workers and scouts killed. A supplier cut off; power loss of a supplier, and of five together with all brokers. |

## The system's simulator

At `8c1959a`, none of the 100,000 seeds from 5,000,000 fails, here or in the log's simulator. The times are from EPYC
virtual machines.

### Planted bugs

The tests patch each of these in from `tests/sim/plants.py`, and require a broken rule. For the three rare ones they
also choose the kind of fault, to save time. The counts are without that help, at `fa8a59d`.

| Bug | Seeds 0 to 199 that fail | Shows as |
| --- | --- | --- |
| No fsync | 200 | A saved record with too few synced copies |
| An input one step late | 200 | A unit steps on wrong inputs |
| Scouts prove one step too many | 117 | The same |
| An end is shown before it is saved | 10 | A page of rows ends early |
| No fencing in the log | 7 | Brokers hold different saved records |
| No merge at start | 1 | The same |
| No fencing at hosts | 3 | A copy serves an older epoch |

With the checker blind to units' inputs, the product's own digest check fails the runs that get a late input, and no
wrong row is saved. With the digests removed as well, wrong rows are saved, and the checker sees those.
