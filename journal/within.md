# Coupling within a band

**The problem.** Adaptive solvers amplify their inputs' last bits, so scouts prove only about 4 steps a round of an exported vehicle.
`convoy tune` mended that with a search of 15 minutes for each wiring. Iterative couplers instead accept an input that lies near its signal.
The hard part is that the result must still be a pure function of the scenario, through every fault.

**The state.** Files ask for it with [`[coupling]`](../docs/coupling.md). They could not until its bits had [held under faults](#under-faults). [What is left](#what-is-left) ends this page.

## What it means

Take a Float64 wire with no resolution that lies in a loop across suppliers. Its input may get any value that is at most
`max(within * S, within_change * D)` from what lockstep's rules give it from this run's own rows, times the size of its `factor`.

- S is the largest of the signal's range so far, 0.001 of its largest size so far, and 0.01 of its `nominal`, or of 1.
- D is its RMS change in a step, over at most the last 512 rows.

Every other input is exact, and so are all in step 1, which a difficult start takes before any scout can. Version 4 [narrowed this](narrower-bands.md) for gears and limits.

| Where | What |
| --- | --- |
| `scenario/resolve/layout/bands.py` | Pins the version, the banded inputs and the spans in the plan. |
| `within` | The rounds of one span, with no I/O and no clock. Its C has only exactly defined operations. `-O0` and `-march=native` gave the same bits. |
| `master/within` | Gets each answer from a scout, however often it must ask, and logs each span. |
| `master/exact/bands.py` | Checks the bands by its own arithmetic, before any real unit takes the inputs. |
| `reference/pilots.py`, `checker/bands.py` | The same bits on one machine; the rows again from the stored inputs, each checked against its band. |

## Decisions

**Real units wait at a span's start.** A new master must repeat the span's rounds, scouts start from real units, and those never go back.

| Option | Verdict |
| --- | --- |
| Real units follow the front, and a new master rebuilds them at the span's start | Every run of a dead broker would replay, from step 0 if it has no snapshots. Not built. |
| The rounds' state goes to the log now and then | About 1 MB each time, and real units must still wait for it. Not built. |
| **A whole span goes to the log, and only then do real units take it** | Chosen. A takeover needs nothing new of hosts, and repeats at most one span. |

It has costs. Rows are saved in jumps of about 8 s, and only [a costly unit's](within-pace.md#version-3-the-slowest-run) real pass overlaps the next span's rounds. Each guess stands for all the span's
accepted inputs too, which compress to nothing. A scout that cannot rewind takes those steps again in each round.
The span's record holds its signals and inputs, and saved rows hold the inputs again, so that archives and readers need nothing new.

**A span ends early after 160 rounds,** if it has made fewer than 12 steps a round. The simulator found a loop of integers that took one step a round, and so saved nothing for over a minute.
Rounds are counted, not timed, so this changes no promise. Windows still never pass a multiple of 8,192 steps.

**A span is saved only once all of it has been computed twice,** or all up to a stop or a failure. A wrong row late in a span has swayed the fits of its earlier steps.
So any contradiction takes the whole span back, and the fourth fails the run.

**Each coupled unit is a group.** Which units share a worker depends on measured costs, and a wire inside a group is exact. So any other grouping would let a probe's timing change the bits.

**Units that feed a loop are coupled too,** with exact wires, and need scouts. A window reads ahead of any stop or failure, and a failure is confirmed only once
the rows before it are saved. As an earlier stage, a feeder that failed once would have cut a window in one run and not in the next.

**Only a model's own failure cuts a window,** once a new scout has failed in the same step. Hosts now say `"lost"` of a scout that was killed or hung.

**Large models sit rounds out,** by [a rule](within-pace.md#which-units-are-costly) that depends on their files alone. Measured costs may not decide.

**Chatter.** D lets a signal that flips in each step widen its own band. The rounds use only the net change over each 16 steps, which is never more than D.
With a toy that chatters by 0.6, the worst input was 0.017 from its signal with D itself, and is 0.00015 now. The output's error fell from 7e-4 to 6e-6.
It costs 10% of the steps a round. The vehicle on which the prototype moved an output by 6.9% was not at hand, so that this was its cause is still a guess.

**A hang never cuts a window.** A scout that is late gets its owner's hang limit for the step that it is in. One that was stopped or starved is only lost. What follows a second hang in one step:

| Option | Verdict |
| --- | --- |
| Cut the window, as for an error | The first plan. But a step that takes about the limit would cut it on a slow host and not on a fast one, and both runs would finish, with other bits. |
| Fail the run, with its whole spans | No clock decides a value. But up to 8,191 right rows are lost, and a stop among them would have ended the run well. |
| **End the span at its front, save that, and fail** | Chosen. Accepted steps are final, so these rows are those of any run that goes on. The span's record holds the error, or a new master would begin a span there. |

So a model that hangs only on wild guesses fails a run that would finish exactly. Cutting would not have saved it, at two minutes a window.

**A copy that gives no scouts is replaced** after 10 s with no progress, and then at doubling gaps of up to 10 minutes. Its second copy stands in, on another host. Status gives the reason meanwhile.
One rule serves refusals, lost scouts and used-up allowances, as a master cannot tell which of them will pass. Only a model that uses files or threads on two copies fails the run, in the same way as a hang.

**A contradiction names the scout's host,** which is then the last choice for that group's working copy. Before, a faulty host could be drawn four times, and fail the run.
The run still replays from step 0. That is one pass beside the rounds' eight, with no round trips, and a snapshot may be the cause.

**A scout that computes wrongly** can change which value in the band is taken. Its accepted rows are compared with the real ones, and each new pass with the last as far as their inputs agree.
A wrong row that is never accepted or repeated goes unseen, and sways only the fits. A test plants one, and finds other bits, all within their bands.

| Way to catch it | Verdict |
| --- | --- |
| A second host repeats every pass | It doubles the CPU, which limits the night. Not built. |
| It repeats a sample of the passes | It finds a host that errs often, which the accepted rows do already, and misses a rare flip. Not built. |
| **The guarantees say so, and `convoy rerun` shows it** | Chosen. Whoever needs the proof pays the double, for the runs that need it. |

**Disk.** A coupled night did not fit the disks that held the exact one. Over 4,000 steps, a city run's step has 89 outputs, which pack to 200 bytes. Its 64 banded inputs took 191, in the rows and again in the
span's record, and that record's 81 signals take 175. Storing inputs as their XOR with the signal gave 150. Rounding them within their bands gave 58, and was chosen.
Brokers reserve 8 bytes for an output and 2 for a banded input: 840 a step, against about 490 stored and 712 reserved for an exact run.
Unlike an exact run's, that is no upper bound: outputs that do not pack at all could take about twice as much. A full disk costs time, and no row.

**Status follows the front.** With saved steps that move in jumps, every run showed as held up, and its pace as nothing or too much. A unit's cost was that of step 1, twenty times too high.

## Measurements

These are of version 1, in which a scenario named its costly units. [Version 2](within-pace.md) was measured at full length.

[within_rounds.py](experiments/within_rounds.py) runs OpenModelica's exports with real scouts, on a simulated clock at 60 ms that counts the slowest scout's CPU,
the master's arithmetic and the real pass. The settings are `within = 1e-5` and `within_change = 0.1`. Each figure is from one run, on busy cores.
Steps a round repeat exactly, and steps a round trip varied by about 5%.

The constants were chosen on three runs of seed 71. These are of seed 90417, over their first 24,576 steps, or 12,288 with the costly pack:

| Run | Steps a round | A round trip | Aim | Passes (aim 8) | Master's ms a round |
| --- | --- | --- | --- | --- | --- |
| Dry: city, touring, desert | 93, 80, 81 | 71, 58, 60 | 50 | 7.4, 8.4, 8.0 | 4.2 to 4.7 |
| Dry, held out: van, coupe | 84, 66 | 64, 50 | 50 | 7.6, 8.6 | 3.6 to 4.1 |
| Ice: nordic; taxi, held out | 40; 30 | 32; 24 | 20 | 10.0; 11.2 | 2.3 to 2.7 |
| Two costly packs | 78, 63 | 11.8, 8.9 | | 8.7, 10.2 | 4.5 |
| Those, named as costly | 67, 57 | 19.8, **16.2** | 20 | 4.6, 5.4 | 4.2 to 4.5 |

The icy run of seed 71 made only 15 a round trip, in 12 passes, over its first 8,192 steps.

Against exact runs of 24,576 steps, in which the plain loop also repeated every scouted row:

| Run | RMS over range: median output; worst | Energy | Temperatures |
| --- | --- | --- | --- |
| City | 0.004%; 0.48% | 0.0001% | 0.007 K |
| Touring | 0.004%; 0.04% | Under 0.0001% | 0.035 K |
| Coupe | 0.003%; 0.08% | 0.0014% | 0.079 K |
| City and touring, with `within_change = 0` | 0.002%, 0.001%; 0.48%, 0.04% | 0.0003%, 0.0008% | 0.011 K, 0.032 K |

Each change by itself, as steps a round (passes) over the first 8,192 steps of seed 71:

| Change | City | Touring | Ice | Kept |
| --- | --- | --- | --- | --- |
| The prototype's constants, in spans of about 2,600 steps | 57 (9.7) | 63 (8.7) | 17 (14.5) | |
| Spans of 8,192. The next five start from this | 77 (9.0) | | 19 (13.6) | Yes |
| A window of 8 rounds' steps, not 12 | 61 (7.8) | 74 (7.1) | 18 (11.1) | No |
| A unit rests while its first changed input is a round away | 39 (7.7) | 39 (7.3) | 13 (9.9) | No |
| An input keeps its value within 0.3 of its band, after others have changed | 81 (9.2) | 87 (8.6) | 17 (13.9) | No |
| A rounded input keeps its value near a threshold | 12 (11.5) | 8 (10.3) | 4 (11.5) | No |
| A window grows by 160 steps past its calm rows, not 320. The rest start from this | 73 (7.8) | 80 (7.0) | 18 (12.4) | Yes |
| By 112 | 68 (6.7) | 71 (6.4) | 16 (12.2) | No |
| No band above 3e-4 of the range | 69 (8.8) | 29 (9.4) | 17 (12.9) | No |
| A block keeps a quarter of its evidence, not half | 76 (7.7) | 85 (6.7) | 18 (12.4) | Yes |
| That, and slopes from a quarter as far back | 80 (7.5) | 80 (7.0) | 17 (12.3) | Yes |
| Those, and a model for each 32 steps, not 64 | 81 (7.3) | 86 (6.9) | 19 (12.1) | Yes |

The last three are within the scatter between runs. So were the ridge, the weights of small and large changes, and the threshold of calm.
[within_rules.patch](experiments/within_rules.patch) has the three rules that lost. The wrong guesses were that a cap on bands would be free, as touring's
wheel loads need more, and that units could tell by themselves when to rest.

**On a fleet** with one host for each of the 14 suppliers, all on three cores, the city run took 10,000 steps in spans of 4,096, and its master was killed after the first.
It had the reference's bits. Its second master made 82 steps a round and 66 of its longest round trip, in 7.1 unweighted passes. That is one run.

## Under faults

The checker computes the rows with FMPy from the inputs of `convoy reference --inputs`, and checks each against its band. Every fetched row and input of every run must equal those.
It knows no unit conversions, so [a script](experiments/within_faults.py) compares the exported vehicles with the reference alone. The first three of the chaos records, and the first of the script's, are of version 1.

| What | Faults | Runs finished | Wrong bits or broken rules |
| --- | --- | --- | --- |
| `convoy fleet chaos --coupled`, seeds 1, 6402 and 6404 to 6407: plain, `--mixed`, `--no-images`, `hard`, long, and with seats and sites | 198 | 71, and 1.6 million rows | None |
| The rig's plan `bands`, with pauses and archives, seed 864870 | 57 | 12 | None |
| Exported vehicles, seeds 6411 and 6412: masters and hosts killed, paused and cut, and the batch paused; read from the archive | 27 | 6 | None |
| Each of two suppliers loses all its hosts, and its unit is restored from an image | 2 | 1 | None |

All have spans of 256 to 1,024 steps, so that faults meet many ends of spans. No chaos record restored a working copy, hence the last row.

**In the simulator** (`python -m sim.within`), seeds 0 to 29 and 1000 to 1161 found no wrong bit, and three stalls. Seed 2 led to the limit on rounds.
In 1137, a span that failed in its first step shared a mark with the one before, so a new master overlooked it. 1161 is bug 4461.

The stories then gained scouts that hang once or are gone for good. Seed 8 found a fault that exact runs could meet too: a copy from an image turned impure, its second copy stood in, and so did the next, without end.
Now only a copy from step 0 may follow. 462 more seeds, from 4000, 5000 and so on to 9000, found no wrong bit, and one failure.
In 8025, a loop made 1.5 steps a round while its scouts were withheld again and again, so its first span took 94 s where the story allows 60. It then saved. A seed costs about 10 s of CPU, so the aim of thousands was missed.
The lighter stories of `tests/within/test_rounds.py`, with masters and hosts but no brokers, passed seeds 100 to 1739.
The stories leave out scouts that compute wrongly, give capped scouts 0.003 cores, and count drafts as progress.

## What is left

1. Thousands of whole stories, and chaos with spans of full length.
2. The reference refuses open models that need a process each.
3. A span's record could leave out the signals that only banded inputs read, if a new master checked the bands around the real rows instead.
4. A new working copy is placed without regard to whether its host has scouts, so finding the one that has can take minutes.

Speed and size have [a page of their own](within-pace.md#what-is-left).
