# Lockstep with many brokers, hosts and runs

## The problem

[Ten exact nights](where-the-time-goes.md#every-row-of-the-target) on 21 brokers and 56 hosts would have taken 41 hours, for a limit of 3.75. Hosts let in 660 runs, and a step took 17 ms of CPU, against 2.8 with 3 brokers and one host a supplier.
One machine shows the cost too: 100 runs on 6 brokers and 42 hosts took 6.1 ms a step, and on 28 hosts 5.4, with 11 frames for each step.

Unless it says otherwise, each figure is one run on 8 cores of a shared virtual machine, whose host stole up to a quarter of their time. So only counts and large differences mean much.

## Letting runs in

A place was sized for 100 steps a second, and these runs take 12. It now counts by the CPU that its host measures ([4900](bugs/4900-slow-runs-kept-places-sized-for-fast-ones.md)).

| Not chosen | Why |
| --- | --- |
| Masters size a place by its loop's round trips | With default settings nobody knows at first whether scouts will pay, and they take ten times as many steps. |
| Each copy counts by its own CPU | Those that use more than their places would hide behind those that use less. |
| A smaller share of memory for a contained copy | It is admitted as 5.1 MB and takes about 1.7. But its model's part comes from a short probe, so the slack stays. Memory now binds next. |

**That alone made things worse.** On 22 brokers and 43 hosts, 3,600 runs got in, and saved half of what 660 had. The old limit had hidden that tries of scouts feed on their own load ([5542](bugs/5542-tries-of-scouts-fed-on-their-own-load.md)).
We had tested with `--no-scouts`, or with too few runs to delay a round by 3 s.

One machine shows it, with 130 runs in five batches, default settings, two hosts a supplier, and all three brokers pinned to one core. Two runs of each were checked.

| Once each, from 40 s after submitting | Steps a second | Loops with scouts |
| --- | --- | --- |
| With turns that last, and rarer reviews of troubled runs | 108 to 267 | 6, and then 36 |
| Also late rows stay in the circuit, and an overloaded broker lets one export try | 1,070 to 1,225 | 5 or 6 |

We had taken the tries for the whole cause. The first row showed a second trap, in which each late row recalled its loop.

At c69321c9, on the same 256 cores, about 3,200 runs saved **23,000 to 27,000 steps a second** for three minutes, which would be 8 hours for ten nights. **That then fell to 8,500, and had not recovered a minute later.**
One supplier's agents had up to 5,200 units each, and their loops were 80 to 87% full. Its emptiest host gained 700 units as its lag rose to seconds. Their stacks show copies taking turns, which sends every step through Python and so keeps CPU short.
We suspect that rebuilt copies set that off, and have not shown it. Admission does not look at an agent's own thread.

## Home hosts

Only a batch's first 512 runs are dealt to hosts, and only for 60 s. Any other went to the emptiest host, so each broker had a few runs on every link.

| Option | Links with working copies, of 32, with 8 brokers and 4 hosts on the fake clock |
| --- | --- |
| The emptiest host | 32 |
| The one with most of the broker's copies, if it is at most 15 or 30% fuller | 32. On empty hosts a broker's own first copies exceed any such margin, so it had used all before a favourite formed. |
| **A share of the hosts by name and cores,** unless their reports show them much fuller | Fewer than brokers and hosts together, in the three layouts of its test. It is even by construction, and needs no history. |

Second copies stay spread, so that all hosts share a dead one's work. Their blocks come only at reviews.

## Reviews

| Change | Why |
| --- | --- |
| The gap follows the batch's runs, and not only the broker's | Each broker made 20 reviews a second however few runs it had. On paper, 44 brokers so sent the hosts 12,000 blocks a second for second copies. |
| Second copies' rows are heard and saved 0.5 s after the review, with no recall. The longest gap is 5 s, and was 3 | They used to wait for the next review, so rows were saved 3 to 6 s late. Now it is 0.5 to 5.5. |
| A calm run is not ticked unless a host has become suspect or dialled again | Looking at its 28 copies five times a second was 2% of a broker. |
| Copies are told of the saved step after they are fed, and not before | Every second copy got an empty message at each review. |

With 150 runs on 3 brokers, `Run.tick` fell from 21 to 16% of a broker by the last three together. The whole step's CPU did not measurably change there: 3,084 and 3,090 µs.
On the way we found that rare reviews had spoilt the forecast ([5540](bugs/5540-rare-reviews-passed-for-breaks.md)).

## The slowest run did not lag

[It had seemed](convoys.md#three-more-turns) 12 to 14 points behind the mean. The benchmark took two looks 20 s apart, and rows are saved every 3 s, so a run had six saves or seven.
It now fits a line through many looks, and waits until the gaps have stopped growing. With 150 runs the mean was then 91% of the limit, and the least 88%. With 72 runs on the old code they were 96 and 95%.

## Starts

On 256 cores, runs had their places 37 to 55 s after submitting. The first 23 s were the client's, which reads each scenario and its table in Python, in about 38 ms. That is unchanged; turning off the garbage collector saves only a fifth.
Of the rest, drivers took 60% of the CPU.

| Change | Its part before | Its own gain |
| --- | --- | --- |
| What a confined instance would see is found once for each runner. The loader asks about 25 paths, as exports name their build's folder | 35% of a driver | 100 runs had saved 20 steps after 39 s, and not 55 |
| Only a driver's first thread makes the blank runner, and scans a library for `cpuid`. With 8 starts a core, 8 in 10 of a small batch's copies had made a blank of their own | | 82 ms a copy under the profiler, and not 135 |
| An agent reads `/proc` without `pathlib` | A fifth of an agent while copies start | Not measured |

## Tiny runs

A slow round of admission shrank its own queue ([5541](bugs/5541-slow-rounds-shrank-the-queue-of-admitted-runs.md)). On a quiet machine of 32 cores, 964a1209 and 4fc40e44 took turns at
`python -m bench tiny --runs 9000 --seconds 10 --brokers 12 --hosts 5 --cores 2 --pin --lone 2 --seed 5541`. The later commit has other changes too, so we cannot say which gained. Eight to eleven results of each turn were checked.

| Each turn | Before | After |
| --- | --- | --- |
| Runs a second | 240, 222, 191 | 279, 280, 267 |
| ms of CPU a run | 88, 89, 93 | 86, 86, 88 |
| Busy cores | 21.1, 19.7, 17.8 | 24.0, 23.9, 23.6 |

At 86 ms a run, 2,500 a second would fill 215 cores. That needs fewer than four processes a run.

## What stands in the way

With 150 runs on 3 brokers, a step's 3.1 ms were these. No part that is left is both large and ours.

| Part | ms | What it would take |
| --- | --- | --- |
| Runners, of which warm models would need 0.5 | 1.25 | Several instances in a process. |
| Frames, 3.4 for each step | About 0.8 | More runs on a link. By `perf`, Python and decoding are only 8% of an agent, so a native path for frames was not built. |
| Snapshots, in agents' threads and drivers | About 0.35 | A looser target for recovery. |
| Waking runners | 0.2 | As for runners. |
| Reviews and ticks, on brokers and agents | About 0.25 | |

Waves for far loops would give each link one frame a step for all its runs. With 9 runs a broker that is most of the frames, but CPU is then not short. With 130, frames are already that full. They were not built.

72 runs on 6 brokers and 28 hosts were to be timed three times each, at 6365e0a0 and fc35fe2c, but only two pairs ran. They took 5.5 and 8.7 ms a step before, and 7.0 and 7.3 after, with 10.8 and 12.2 frames against 10.9 and 12.8.
Up to 18% of the cores was stolen, so **they show no gain,** and could hide a loss. A broker's CPU over the runners' was 1.40 and 1.53 before, and 1.18 and 1.21 after. Those runs were all dealt, so home hosts had no part.
