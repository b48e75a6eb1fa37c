# Scouts must pay

## The problem

On exactly wired `exported` vehicles, scouts made 50 runs 11% slower. Each loop tried them by itself, and counted only time: 1.4 times lockstep's pace was enough, at any cost.
In `experiments/loop_world.py`, four such vehicles made 1.3 to 2.1 steps a round trip over their first 25 s, for 300 to 620 passes and 42 ms of CPU a step. A plain step is to cost about 1 ms.

## What the first rounds tell

Nothing. We had hoped to judge a loop within 20 rounds. But a vehicle starts at rest, where even CVODE is foretold: those that scouts cannot help prove 300 steps in their first 15 rounds.
Those that they do help then prove one step a pass for 50 rounds, while their first window fills. A verdict takes about 100 passes, or 6 to 10 s.

| Option | Verdict |
| --- | --- |
| In every batch, one run tries first | Not built. Each batch that scouts help would start 4 to 10 s late. |
| Judge by the wall clock, against lockstep's pace | Not built. While 400 runs start, all scouts look useless, and a false verdict costs ten times the night. |
| A verdict for each set of models | Not built. Vehicles of many shapes would all try. |
| Let plain steps earn the next try as they go | Not built. One unlucky first try would hold a batch in lockstep for 20 minutes. |
| **One run tries first only where scouts are doubted** | Chosen. A loop is doubted if it is mostly unrounded, and has a model of both kinds that uses its own solver. A wrong doubt costs about 4 s. |

## The rules

They are in `master/scouts/tries.py`, and hold for batches of two runs or more. A lone run still takes any gain of 1.4.

- Scouts that take r times the CPU of plain steps must gain r to the power 0.4, the price that [tuning](tuning-a-loop.md) already uses. For exact exports that is 3 to 5. It is counted in passes, so load does not change it, and against what lockstep would make in one ([5627](bugs/5627-scouts-are-tried-on-near-hosts-for-too-long.md)).
- A try begins with 64 passes of credit, and can add only a quarter of a pass for each, up to 512. So a start at rest earns little, and a run that has paid outlasts ice.
- While a batch has four failures or more for each success on a broker, its loops there try one at a time, with a window of at most 256. The gaps double from 8 s to 10 minutes, and tries end once they have lost 3% of the batch's plain CPU.
- A plain exchange is now priced at 40 µs in place of 600, also in [a campaign's thrift](cost-of-a-campaign.md#thrifty-rounds). A guess stays at 1.2 ms.

The limit: each broker tries for itself. A short batch with only one or two runs on each broker still pays for a try in most of its runs.

## On a fleet

`bench night --example exported --runs 12 --steps 800 --brokers 1`, with and without `--no-scouts` in turn, on four cores of a very busy machine. Every result equalled the reference, and one run tried scouts each time.

| Seed | Seconds: with scouts, without | Seconds of CPU: with, without |
| --- | --- | --- |
| 401 | 65.5, 65.5 | 77, 85 |
| 402 | 66.7, 64.8 | 88, 71 |
| 403 | 64.4, 65.6 | 75, 70 |
| 401, at `dac55e54` | 76.1, 76.9 | 181, 138 |

Together that is 0.4% more time and 6% more CPU, against aims of 3% and 10%. The machine's noise is larger than either. A try takes about 6 s of CPU, so a longer batch loses less. Hosts 2 ms away were not measured.
