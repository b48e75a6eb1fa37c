# Drivers: one Python process for many runners

## The problem

With [runners](runner.md), a run of two units and ten steps cost its host 100 ms of CPU, against 50 to 60 without and an aim of 25. That run has four copies, as each group was computed twice.
By `perf`, the runners had an eighth of it. The rest was each copy's Python worker: a fork, whose every touched page is then copied, and some 1,900 system calls, most for the guard's 53 judged calls.
Each worker also kept 5 MB for as long as its copy lived.

**The roofline,** from a small C program on one core: starting and reaping a static program takes 0.12 ms, a folder 0.08 ms and a small file 0.014 ms. A round trip over a socket takes 5 µs.
A copy needs one program, nine folders, three files and some 25 round trips. That is about 1 ms, or 4 ms for the run. Between two idle cores of this virtual machine, though, a round trip takes **64 µs**.

## What is built

| Part | Choice | Why |
| --- | --- | --- |
| Who serves a contained copy | A thread of a **driver**, which the fork server starts and keeps. | It runs the worker's own loop, unchanged. A thread that waits for a model, a disk or a master holds up no other. |
| How many | A new one when each has four copies for every driver: 9 for 300 copies. A spare one ends after 30 s. | Both their memory and what one's loss costs grow with the root of the load. |
| Starts | Each has the driver to itself until it has loaded its models, for 10 ms at most. | Threads that start together hand the interpreter over at every system call. |
| A new runner | It is restored from the image of a blank one, which each process takes once. | That spares the loading of libc. With the next row, 8 judged calls are left. |
| The search for [brought libraries](refusing-names.md) | It is skipped if the process has only the C runtime. | Each folder cost several judged calls. |
| The clock between real steps | Cheap steps share a look, as a scout's do: 16 at most. | It is a system call in a runner. |
| Watching | The agent looks at both the runner and the driver's thread. | A stopped or starved driver must not pass for a hung model. |

A driver that dies takes its copies with it, and they are rebuilt as after the loss of the fork server. A stopped one gets no new copy, and is killed when one of its copies must be.

## Measured

With `journal/experiments/driver_figures.py` at `8122ac72`, on three cores of a very busy machine. The ways took turns three times. `night` checked every row.

| | Drivers | A forked worker for each runner | No runners | Aim |
| --- | --- | --- | --- | --- |
| The small run, ms of a host's CPU, in two batches of 100 each turn | **36 to 51** | 93 to 130 | 58 to 83 | 25 |
| ...of which the agent's | 12 to 17 | 15 to 20 | 10 to 14 | |
| 300 instances for 150 steps, twice: CPU beside the agent, s | 6.8, 6.0, 8.2 | 23.4, 16.8, 23.2 | 11.9, 14.3, 9.9 | |
| ...and memory (PSS), MB | 226 to 240 | 1,572 to 1,584 | 1,530 | |
| `night`, 4 runs of 8,000 steps: workers with models and scouts, s | 14, 14, 15 | 16, 15, 16 | 15, 15, 14 | |
| ...agents, s | 5, 5, 5 | 5, 5, 5 | 5, 6, 4 | |
| `bench exchange`, two turns: workers, µs an exchange | 173, 151 | 202, 184 | 199, 157 | |
| ...the agent | 298, 284 | 292, 294 | 286, 237 | |

So drivers are the default. A forked worker now serves only groups with an open model. The night gains little, as scouts take most of it.
The third turn of `bench exchange` was spoilt by a rebuild. Once models could be pure, one turn of the small run took 46 and 42 ms.

| Each change by itself | Before | After |
| --- | --- | --- |
| Drivers, with no blank image: the small run | 93 to 130 ms | 51 to 63 ms |
| The blank image | 51 to 63 ms | 36 to 51 ms |
| The same, for a group's whole life in a warm process on one core | 5.8 ms | 3.1 ms |
| The head start, tried with 20 ms and half as many copies a driver: a first batch | 57, 62, 52 ms | 45, 45, 39 ms |
| ...a second batch | 39, 42, 41 ms | 42, 38, 39 ms |
| Fewer looks at the clock: a trivial step, timed once | 0.44 µs | 0.30 µs |

## Other options

| Option | Verdict |
| --- | --- |
| Workers that are used again, one copy at a time | The small run costs the same, 39 to 53 ms, and no copy shares another's fate. But each live copy keeps a process. |
| One driver for all | 76 to 103 ms, before the head start. |
| `SCHED_BATCH` for drivers | Nothing. |
| An event loop, or greenlets | Not built. Every use of the disk, the guard's too, would need a thread anyway. |
| Forking runners from a ready one | Not built. It is more C, and all starts would wait for one process. |
| A table of descriptors for each thread | Not built. The collector could close a number in the wrong thread's table. |

## Wrong guesses

- **That the guard's calls were the cost.** Removing the fork alone halved it.
- **That a call to a runner is slow in Python.** It takes 19 µs on one core, and 40 to 100 on three. The rest is waking an idle core.
- **That a warm loop's figures would hold on a host.** Among other copies, a life takes about twice as long.

## What is left

- **25 ms is missed.** See below.
- **An exchange has the same four hops.** The agent could [talk to the scout](host-path.md) itself.
- **Units that need a process each** still exchange their signals through Python, unless they have a group each, as in a loop with scouts. Each unit's step costs 41 µs more on one core and 110 on three; outside runners it is 68 and 116.
  Two thirds of the 110 are wake-ups, so C alone would not cure it. Passing commands through the guard's listener would switch on one core, as judged calls do. That was not tried.

## A second try at 25 ms

The small run again, on four cores of a machine whose load average was 60 to 200. Three turns of three batches each:

| | All, ms | The agent's |
| --- | --- | --- |
| Before | 41 to 53; median 46 | 15 to 18 |
| No listing of the vault after a group that was too cheap for a snapshot; fewer calls in the guard. Runners are now watched | 34 to 48; 44 | 11 to 14 |
| Also, a copy takes over the files of a pure one that has just ended, and verifies them | **37 to 45; 40** | 10 to 13 |

The profile is flat now. One life takes 5 ms even in a warm loop on one core, and the run has four. A fifth of all goes on waking other cores.
**A wrong guess:** that the policy's checks mattered. They are a twentieth of the agent's samples, so they got no cache. Removing folders was a third.
Only fewer lives would reach the aim: one group for both units, or a runner that is emptied and used again. Neither was built.

## A third try

Old and new ran at once on the same four busy cores, three turns of three batches. The small run went from 33 to 45 ms to **30 to 41**, which is 4 to 22% less in each pair, and mostly 9%. Alone, one version ranges from 29 to 41.
Of 38 ms, the agent has 11, drivers 17.5, runners 8.7 and the fork server 0.8. The new side also had other changes to the agent and the brokers.

| Change | By itself |
| --- | --- |
| The commands that build a group go together | 10 round trips a life, for 17. Each feed used to cost one, and each parameter of FMI 2.0 two. |
| Whether a model imports a clock is found once for each build | 4.4 ms less for each second copy of an `exported` model; under 0.5 ms for the small one. |
| A policy's terms are cached by its value | They were a tenth of the agent's Python, by `cProfile`. The second try had underrated them: a copy is checked five times. |
| A script opens a library once for all its mappings | About 50 calls fewer; not timed. |

| Option | Verdict |
| --- | --- |
| Keep a host's processes on one core | With the whole fleet on one, the run still took 31 to 35 ms. So wake-ups between cores are not the gap. |
| Use a runner again | Not built. Starting and ending a blank one takes 1.4 ms, so four save 6 at most, and one customer's process would serve the next. |
| One group for a supplier's cheap neighbours | Not built. It would halve this run, but spare a vehicle at most [a tenth of its groups](grouping.md#the-options). |

**A trap in measuring.** The first comparison ran the new code on both sides, by a wrong path. One side still won by up to 20% in three turns of four.
