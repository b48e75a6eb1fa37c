# Scouts on a host that has no core for them

## The problem

With 400 open runs on 28 small hosts, a seventh of the night's, the check broke "others go on" 374 times at `3d46aca`. Runs
showed `running` and saved nothing for up to 21 s. Most of those pauses came after the brokers had lost power, when the new
masters started all the loops' scouts at once. None of those was in a run without scouts.

`bench/standstill.py` shows the same with no fault: 400 loops on two cores, 130 of them costly. Timing each of a worker's
calls on its scout, over 50 s:

| Call | Times | Median | Longest |
| --- | --- | --- | --- |
| A window that was answered | 29,450 | under 1 ms | 1.1 s |
| A window whose scout was killed as hung | 8,812 | 0.62 s | 1.2 s |
| A fork | 9,414 | 1 ms | 14.2 s |

None of those scouts hung. Each had waited half a second for a core, was killed, and was replaced by one that needed more CPU
still, to be forked and sealed. Forks and exits lock the mappings of the shared libraries, and a holder that loses its core
keeps the lock, so they queued. A worker cannot take real steps while it forks.

It had first shown as a broken "only lost units are rebuilt", in `convoy fleet chaos --example night --runs 40 --steps 1500
--brokers 6 --open-runs 400 --gap 5 --seconds 150 --seed 96400` on six cores. We blamed moves between full hosts, and then
niceness. But workers were given up as silent even on a nearly empty host, and `/proc/PID/wchan` showed stuck workers in
`dup_mmap` and scouts in their exit. Time in that state now counts a tenth towards a hang (`7cbbb72`). Broken cases, one run each:

| Build | Unit moves | "Only lost units are rebuilt" | "Others go on" |
| --- | --- | --- | --- |
| Groups leave by chance | 3,602 | 150 | 335 |
| Hosts name them | 1,256 | 69 | 199 |
| That, with scouts at niceness 19 | 704 | 127 | 487 |
| Hosts name them, a tenth counts, and a rest after a slow fork | 637 | 0 | 170 |
| `1575118`, with the rest chosen below | 779 | 0 | 139 |
| `c97714f` with `--scoutless 1` | | 0 | 0 |

## Options

One run each, with seed 1 unless there are two figures. Only the very last run's rows were checked, and they were right.

| After a scout misses its deadline with under a tenth of a core | Worst pause | Costly runs with scouts: steps in 50 s |
| --- | --- | --- |
| Fork another, resting only once a fork has itself waited 1 s (`c97714f`; seed 1 twice) | 26.7, 14.5 s | 63, 74 |
| Rest for ten times the wait | 3.0 s | 273 |
| That, doubling each time | 2.5 s | 309 |
| Rest only after two in a row | 5.0, 6.4 s | 222, 221 |
| **Rest at once, if the deadline was over 0.3 s away** (seed 2 twice) | 3.9, 2.6 s | 255, 287 |

Short deadlines are left out because a short run sets them to a few round trips, which a sound host can miss. Doubling gained
too little for its state.

| Not built | Why |
| --- | --- |
| Wait for a starved scout | Its run would stand for that wait, which is seconds. |
| Leave it running, and answer empty windows until it is done | It saves the fork, but its inputs could not be changed meanwhile, and a slip there gives rows for the wrong guesses. |
| Have the master stop the loop's scouts | It rests for a minute or more. That is too long for the crowd at a batch's start. |

The check also found pauses of 7 to 10 s after a move between two full hosts. A successor took over 64 steps behind, which at
8 steps a second is 8 s. It must now be within about a second of its run, unless its host is draining.

A new master also tried scouts at once in every loop, including those that had given them up, and so made the queue before any
worker could rest. Each such loop now tries within 256 rounds, by lot. How often "others go on" broke, in one record each:

| 400 open runs | Before | With the rest, at `1575118` | And the lot, at `8c1959a` |
| --- | --- | --- | --- |
| 28 small hosts on separate machines, seed 8402 | 374 | | 30 |
| Everything on 6 cores, seed 96400 | 164, 170 | 139 | 56 |
| Everything on 8 cores, seed 98400 | | 3 | 0 |

So it is better, and not solved. Of the 30, 13 were [347 units on one core](heirs.md). The other pauses were in runs with scouts. A
worker that did not fork its scouts itself, or did so off the path of its real steps, would be the next thing to try.

## Wrong guesses

- That `SCHED_IDLE` was the cause. Niceness 19 did the same.
- That resting after a slow fork would do. By then the queue has formed.

## What remains

On such a host a cheap run with scouts makes about 470 steps where a plain one makes 760, and a costly one 255 against 360.
Cheap runs give way on purpose. The costly ones still lose a quarter, so here scouts do slow the batch. We did not
measure how soon their loops go back to plain steps.

## With scouts that work beside the real units

Newton's scouts are forked once, and no worker waits for one. Seed 96400 then kept every rule, at `0a3a48a` and at `d58b229`. But
`bench standstill` showed pauses of 11 s, in over half the runs with scouts. There were two causes.

- **The batch's start counted as a pause.** Starting 640 workers on two cores takes 14 s with no scouts at all. The benchmark now gives
  the time until row 0 apart from the pauses after it, so the figures above this section cannot be compared with those below.
- **A scout was late only after three times its usual answer,** and a starved one's usual answer takes seconds. Now, once any answer is half a second
  past its round trip, the whole loop takes plain steps meanwhile. The sheet keeps 64 saved rows, or those steps would void the answer.

One run each, side by side on a loaded machine, with seed 1:

| Build | Until row 0 | Longest pause: median, worst | Runs over 5 s | Steps of cheap and costly runs |
| --- | --- | --- | --- | --- |
| No scouts | 14 s | 1.4, 1.9 s | 0 | 251, 108 |
| **Plain steps beside late scouts** | 16 s | 1.8, 7.4 s | 1 | 517, 62 |
| That, and a scout is made nice only once it is sealed | 21 s | 2.9, 8.6 s | 34 | 264, 43 |

The last was a wrong guess: that a nice scout holds the mappings' locks while it is set up. Two more runs of the chosen build had 8 and 9 runs over 5 s, the
worst 6.6 s. Forks still wait up to 2.7 s in that crowd, and costly runs still go slower with scouts than without.

## The plain steps made it worse

Giving brokers more CPU than hosts had twice cut a fleet's pace, which made no sense until we pinned the hosts to one core. Late scouts brought plain steps, each
with an exchange for every group, and at a higher priority. Those made scouts later still. `bench night --runs 24 --steps 5000 --host-cores 1 --brokers 3 --seed 772`:

| Plain steps beside a late scout | The batch | Agents' CPU |
| --- | --- | --- |
| At every round trip | 319 and 373 s | 172 and 207 s |
| Only after 5 s | 110 and 116 s | 38 and 40 s |
| Once a second, if the scout usually waits that long for a core | 103 s | 35 s |
| **Every 0.4 s, likewise** | 112 s | 42 s |

Once a second left seconds in which a run saved nothing. An answer that is three times later than usual still brings full lockstep.

Seed 96400, on six cores with its usual options, kept every rule that it checks with this change too (`5c403aa`).
