# Figures: separate machines

A record up to release 0.3.0, which is not kept current. Scripts are named as they are today. [Today's figures](../../docs/performance.md).

The night, ten times its load, and more brokers, on separate machines. See also one machine and
single runs. Each figure is from one run.

All the machines are virtual AMD EPYC ones, set up with `convoy deploy`. Their speed can differ by a
factor of two from one set of machines to the next. Their traffic passes through tunnels that use those same cores.

## The night

| 207 machines, 256 cores | Machines | Cores each | Processes |
| --- | --- | --- | --- |
| Brokers | 11 | 4 | 22, with 3 replicas of each log |
| Hosts, as in `convoy example night` | 195 | 1; `voltcell`'s five have 4 | one agent each |
| Customer, and every supplier's S3 vault | 1 | 2 | |

The network delays each supplier by its round trip in the example, rounded up to 25, 35, 45, 50, 60, 70 or 80 ms. The
tunnels add about 5 ms.

`convoy example night DIR --seed 580317`, then submitting `DIR/scenarios` to newly started processes: 400 runs of 180,000
steps. Nothing was tuned on that seed. In each night, all 400 results had the digests that `convoy reference` gives, and the
customer timed commands meanwhile.

| | At `c97714f` | At `1575118` | The same with faults | Target |
| --- | --- | --- | --- | --- |
| From submission to the last run saved | 10.3 min | **9.9 min** | **10.6 min, 7.5% longer** | 30 min; 10% longer |
| The median run | 6.7 min | 6.6 min | 7.0 min | |
| The slowest 1% of runs took over | 8.6 min | 9.3 min | 9.7 min | |
| Suppliers' CPU in real steps | 1.8 h | 1.9 h | | |
| Suppliers' CPU in scouts | 8.1 h | 8.0 h | | |
| All CPU on the hosts' machines | 14.9 h | 14.9 h | | |
| Brokers' CPU | 1.6 h | 1.6 h | | |
| A broker process's peak memory | 220 to 290 MB | 220 to 330 MB | 300 to 450 MB | |
| On the brokers' disks, three copies | 21 GB | 21 GB | | |
| On suppliers' links, in and out | 102 and 76 GB | 103 and 77 GB | | |
| Through the broker machines, replication included | 91 and 117 GB | 92 and 118 GB | | |
| Units moved | 768 | 687 | 1,101 | |
| Units rebuilt | 0 | 0 | 462, in 233 runs | |

**The faults** came together, 2.7 minutes in, when all runs but one were going: a broker machine with its two processes and ten hosts
were destroyed. One host was drawn from those of `durasim`, whose 1 ms model is in many of the last runs, and nine from all the others.
Among them was one of the five of `voltcell`, which is in every run. The median unit had caught up 5.7 s after its host's death.
**Sixty took longer than the 10 s aimed at, and the slowest 24 s.** Of those, 54 belonged to a supplier that lost two hosts, and
[went to one heir](../the-night.md#what-is-left), which replayed them on one core. `df5bf20` [spreads them](../heirs.md); the night has not been run on it.

**Against the baseline.** On the machines that were left, the same 400 scenarios cut to 1,000 steps were timed alternately. The
[baseline](../baseline.md) took 79.4, 79.2 and 78.9 s, and `1575118` took 18.6, 17.3 and 18.1 s. All results equalled the
reference. Less the 2 s until all had started, the baseline scales to 3.9 hours. The night is **23 times as fast**, and the target is 6.

**The floors.** A run cannot beat its costliest group's real steps: 1.6 s for the median run, and 168 s for the costliest.
Without scouts, its round trips alone would take 3.2 to 4.7 hours, and 4.3 for the median run. With them, loops made 23 to 77
steps a round trip, and 39 at the median. The last run of each night was a large vehicle with its driver in the loop, at about 25.

## Ten times the load

`convoy example night DIR --runs 4000 --steps 600 --seed 90417`, submitted with `--no-scouts`. All results equalled the reference.

Both layouts have more agents than cores for them, and each agent offered 8.

| | Broker processes | Agents |
| --- | --- | --- |
| At `1575118` | 30, on 10 of the night's machines | 569, on 185 of the night's machines, 25 to 80 ms away |
| At `bca2bf1` | 32, on 12 machines of 4 cores | 560, on 14 machines of 8 cores, 50 ms away |

| The first 400 runs, then all 4,000 | At `1575118` | At `bca2bf1` | Target |
| --- | --- | --- | --- |
| Submission | 1.3, then 12.1 s | 1.2, then 9.2 s | |
| Of the 4,000, the last had started and the first had ended | 34 and 85 s | 25 and 88 s | all at once |
| The batch | 54, then 164 s | 36, then 146 s | |
| Brokers' CPU for each step of a run | 2.18, then 1.10 ms: **0.50 times** | 1.39, then 1.05 ms: 0.76 times | at most 1.2 times |
| The same without what idle brokers use | 1.16, then 0.78 ms: 0.67 times | 0.80 ms both times | |
| Units moved | 322, then 9,215 | 1, then 12,798 | |
| Units rebuilt | 0 | 0, also with [slow disks](../overload.md#hosts-that-wait-for-their-disk) | |

## More brokers

10,000 rings of `python -m bench brokers`, of 600 steps and without scouts: four cheap units each, on 84 agents on 14 machines of 8 cores,
50 ms away. Each broker process has a machine of 4 cores to itself, and at `1821819` each kept one core fully busy. A figure is the mean
and the range of the three to six spans of 9 s in which all the runs were going.

| Saved steps a second | 3 processes | 12 processes | Ratio; the target is 3.2 |
| --- | --- | --- | --- |
| At `1821819` | 38,400 (36,100 to 40,600) | 122,700 (118,500 to 125,900) | **3.19** |
| At `e2f783f` | 37,900 (36,600 to 38,900) | 129,500 (127,700 to 130,700) | **3.42** |

So the target is only just met. All results equalled the reference, but those of the three at `e2f783f`, which were stopped early and not checked.

A saturated broker stalls no run, but it answers slowly. On the three at `1821819`, the `status` of all 10,000 runs took 1.1 to 1.7 s.
A further 4,000 were accepted in 8.2 s, and just then one `status` took 4.8 s.
`python -m bench brokers` puts such a load on one machine.
