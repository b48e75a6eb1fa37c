# Going on from a moment of an earlier run

## The problem

"What if the pump fails at minute 25?" cost the first 25 minutes again, and a sweep over such an event cost them for every case. It was the worst gap when we tried Convoy as a demanding user would.
We made it purely a saving: a branch has the bits of its scenario from step 0.

## Copied rows are drafts that nobody has given

A branch's master copies the parent's rows and exchange of initial values into the branch's own log. The run is then led like one that was paused. The question was what those rows count as.

| Option | Verdict |
| --- | --- |
| Saved rows, as a lost run's successor has them | They are served at once, and written once. But the promise then rests on our comparison of plans, and on every host being as it was. A library that has changed since would fail the run, after it had served rows that its scenario does not give. |
| Guesses, which mark the loops' signals as proven | No copy is needed, and warnings and stops come by themselves. But every unit must then take every step, so kept states would need a second mechanism. A deleted parent would also slow a branch down at any time. |
| **Drafts with no vote** | Chosen. They feed the replay, and each is saved once two of the branch's lines have given it. If the first copy to reach one does not, the existing take-back voids the rest. |

So by replay, even a wrong comparison of plans costs only time. That also closed three cases with no code of their own:

- A parent's date is older than a model's owner allows. The branch takes today's, and the replay shows whether that matters.
- A model asks to end in its parent's last step, as it may. In a longer branch that is a failure, which the branch now meets by a step of its own.
- An event on an unconnected input has that input set from step 1 on. For a discrete one that means event mode, which a model may notice.

The price is that the shared rows go to the log twice. It did not show in the times below.

A copy that a takeover cuts short is simply made again, under a new attempt. Going on where it stopped would have needed the stops' and the spans' state as well.

| What the rows do not hold | What we do |
| --- | --- |
| The steps in which a unit warned: a log has only counts | Such a group replays, and the first copy to take a step says whether it warned. A new master used to drop that group's copies and votes, as their workers had forgotten those steps (bug 4660). What a replay finds now goes to the log, and workers forget no step before that is saved. Sharing only up to the first warning was two lines, but one warning at step 5 would have lost it all. |
| Whether the branch's own stops are met | The copy watches for them, and ends a row before one. |
| A coupled run's accepted spans, which no archive has | They are made again from the rows. No replay can check which value in a band the algorithm would have picked, so coupled runs share nothing unless their dates are equal too. |

## Which plans agree

`agreement` blanks what is known to change no row, and compares all the rest bit by bit. Sums on connections came the same hour, with new fields in feeds and sources, and counted as differences with no change here.

Groups follow the costs that hosts have measured, so the same file can give other groups on another day. We considered translating rows and the exchange between two layouts. Resolving the branch with its parent's groups took 12 lines.

## Kept states

**Each line keeps its own image,** and each of the branch's two lines goes on from one of them. One image for both would have let one computation vote twice, and then a replay from step 0 would have been owed after all.
Only a pure image serves the working copy, as after any restore. An impure one still spares the second copy its replay.

An image holds the native loop, with its events and its last step. A restore now always writes the run's own over them, and an image's identity counts only the events up to its step.
A group with an input that only one of the runs sets replays, for the reason above.

| Question | Option | Verdict |
| --- | --- | --- |
| At which step? | 64 steps earlier, as other snapshots must be | That margin stands in for a second opinion, and here there is one. |
| | **That very step** | The worker ends its slice there, and a runner leaves its mailbox a step before. |
| When is it uploaded? | Once its step is saved, like other snapshots | A soak ends at that step, and its copies are gone before they hear of it. |
| | **At once** | The master records whose state counts, by the copy's name, once the row is in the log. A state on wrong inputs is never named. |
| A branch comes before the upload has ended | The parent's rows wait for the upload | A state of 50 MB would stop it for 20 s. |
| | **The branch's host waits** | A mark in the vault announces the upload. With no mark it waits for a second, and otherwise for up to a minute. |
| Whose limits? | Each model's policy | A state is a group's, and a sweep of the vault cannot see its models. |
| | **The host's `kept_days` and `kept_bytes`** | `images = false` still keeps one model out. |

**A state is its keeper's word** (bug 4661). We had counted a restored copy's rows for the host that runs it, and the earlier ones for its keeper. A review had a host err before the kept step, in a way that shows only after the parent's end.
The sound host that ran that state was outvoted and barred, and the run failed. Worse, in the simulator the keeper replayed as the third copy, erred again, and so confirmed its own state: wrong rows, with one faulty host of three.

| Option | Verdict |
| --- | --- |
| Restore a state only on its keeper | Closed and short, but 400 what-ifs of one parent would crowd on two hosts. |
| Votes under two names, which count if they have none in common | Exact, but it changes the count on which every run rests. |
| **Take the unsaved rows back, and vote afresh from step 0** | Chosen. It happens on any difference in such a group, and when a keeper is to take the earlier steps again. Two restored copies need nothing: neither host repeats a step of the other's. |

That cost too much (bug 4560), and [trails](trails.md) have replaced it.

## Sharing unasked

The resolver holds back up to 1,024 runs, and compares each with at most three others of the same parameters: the one before it, and the pair that agrees for longest.
A test shows that six event times in a mixed order then take no shared step twice. We have no proof for every order. A parent always comes earlier in its batch, so admission cannot deadlock.

It is done only where every unit can go on from a pure state. By replay, a chain on idle cores would wait for its parent, and then take as long again.
Identical runs and reruns are left alone: they are submitted in order to be computed.

## Figures

By `python -m bench branches`, with `demo` vehicles of 11 to 14 units, on three cores of a machine whose other cores were busy. Every result equalled that of the same scenario from step 0.

A what-if from step 150,000 of 180,000, in seconds from its submission. The parent took about a minute. Up to there its slowest group takes 2.3 s, and all its groups 4.5 to 4.8 s.

| | A new step is taken | and saved | Aim |
| --- | --- | --- | --- |
| From kept states | 1.0, 0.5 | 2.0, 1.5 | 10 |
| That, if its master and a host die a second later | 0.8, 0.6 | 5.7, 5.2 | 10 |
| By replay | **5.6, 5.7** | 6.4, 6.7 | 4.6 |
| That, with those deaths | **6.8, 6.6** | 8.3, 8.3 | 4.5 |

The replay misses its aim here. Two copies of every group share three cores, which takes 3.2 s by itself, and the brokers and agents use the same cores.
A `costly` vehicle from step 20,000 missed it too: 3.6 to 3.9 s in three turns, where its slowest group takes 1.25 s. From kept states it took 1.0 to 1.1 s, which is what copying and placing cost. We did not try more cores.
On two cores it took 7.9, 8.5 and 7.1 s for an aim of 4.5 (seed 4841), and 0.8 to 1.3 s from kept states. There the two copies alone need 4.4 s of both cores, so the time follows the cores and not the slowest group.
An `exported` vehicle's 16 OpenModelica models all went on from kept states, in 1.3 s.

| Families of 8 that share 80% of their steps | Together | Apart | Share of the CPU; the aim is 0.4 |
| --- | --- | --- | --- |
| 6 of 5,000 steps | 85 s | 323 s | 0.26 |
| 3 of 40,000 steps | 152 s | 594 s | 0.26 |
| 3 of 180,000 steps, on two cores | 970 s | 2,434 s, from an eighth of them | 0.40 |
| 50 of 2,500 steps | 737 s | 1,372 s | **0.54** |
| 50 of 5,000 steps | 992 s | 1,482 s, from an eighth of them | **0.67** |

Each is one turn. A plain run of 500 steps takes 1.1 s of CPU, most of it to start 24 copies and their scouts, and a branch of that length 1.3 to 1.4 s. So at 2,500 steps even free branching would give 0.41.
The last row has three flaws. The machine's load was 135 as it began. Its 50 runs apart took 3.7 s each, where the first row's took 6.7 s. And 35 branches replayed a group needlessly, which is mended since.
At full length (seed 4840), the share was 0.399, where the steps alone give 0.30. All 21 branches went on from kept states. The runs that were also computed apart had the same rows, and one was checked against the reference.
So fixed costs are not the whole gap, as we had thought. Together a step that is computed costs 0.75 ms, and apart 0.56. Up to 24 runs then shared the two cores, against 3 apart, and other tests ran on them for six of the nine minutes. We suspect that crowding, and have not shown it.
Fifty families of full length did not fit on these cores. So the aim is just met for a few families of full length, in one turn, and missed for 50 short ones.

## What we guessed wrongly

- **That a replay is a replay.** A branch started like a recovery, and hosts give those seven times the CPU and no turns. A sweep of 400 what-ifs would have gone before every other customer. It now starts like a move.
- **That holding runs back is free.** Resolving 20,000 cases of a parameter sweep took 5.4 s in place of 2.5 s, and 2.5 s with the garbage collector off. The resolver now collects far less often.
- **That a branch's scouts start like a new run's.** They rested for up to 256 rounds, as after a takeover, so short branches took 1.2 to 1.9 steps a round. They now take 7 to 11. We had also expected that to save CPU, and it saved none.

## What is left

- A group of several units that each need a process is never pure, so it replays.
- Status lists the states that hosts have sent, and not those that their vaults still have.
- A branch that learns only from its parent's start that a unit needs the stop time is not refused. It computes from step 0, with a note.
- Runs that lie more than 1,024 apart in a batch share nothing, as when the event is the slowest axis of a large grid.
