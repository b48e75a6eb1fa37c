# The pace and cost of coupling within a band

**The problem.** [Version 1](within.md) needed its costly units named by hand, had met only one family of exports, and took 10 to 12 passes on ice.
A night is limited by all its CPU, and by its slowest runs: those on ice with the costly pack. This page is about version 2 of the algorithm, and [then 3](#version-3-the-slowest-run).

Unless it says otherwise, a figure is from one run of [within_rounds.py](experiments/within_rounds.py), with `within = 1e-5` and `within_change = 0.1`, on a simulated clock at 60 ms and busy cores.
Steps a round repeat exactly. But any change of the rules sends a run down another path, so differences under 5% mean nothing. The master's CPU varied by half with the machine's load.
All constants were chosen on seed 71.

## At full length

These are of 180,000 steps, and of seeds that had no part in any choice. *Worst* is an output's RMS error over its range, against the exact run. Every verdict was the exact run's.

| Run | Steps a round trip | After [`tune`](tuning.md#what-it-wrote-for-unseen-families) | Passes | Master's ms a round | Worst | Energy | Temperatures |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Aim | 50; ice and costly 20 | | 8 | 5 | | 0.1% | 0.1 K |
| Seed 845027: van 85 | 64.5 | 31.7 | 7.2 | **6.3** | 0.48% | 0.0003% | 0.04 K |
| Van 93 | 62.8 | 30.2 | 7.2 | **6.7** | 2.1% | 0.0002% | **0.20 K** |
| Coupe 86 | 52.4 | 27.5 | **8.3** | **5.8** | 0.11% | 0.0007% | **0.21 K** |
| Coupe 94, costly pack | 24.3 | 22.6 | 5.2 | **5.8** | 0.33% | Under 0.0001% | 0.07 K |
| Taxi 87, ice | 22.7 | 13.9 | **9.9** | 2.9 | 20% | 0.05% | 18 K |
| Seed 208417: city | 71.4 | | 7.1 | **5.1** | 0.63% | Under 0.0001% | 0.06 K |
| Touring | 52.7 | | **8.4** | **6.3** | 0.32% | 0.0001% | **0.26 K** |
| Desert | 54.2 | | **8.3** | **6.9** | 0.16% | 0.0002% | 0.01 K |
| Nordic, ice | 24.9 | | **9.5** | 2.7 | Not compared | | |

Coupe 94's errors are from before [the others went on beside its pack](#going-on-while-a-large-unit-computes), when it made 19.0.
The figures of `tune` are from a fleet, so they also hold its overheads. But its steps a round were 49, 46, 42, 35 and 19, against 97, 98, 78, 63 and 29 here. So its search is deleted, and kept in [experiments/tune](experiments/tune).

**Exact runs scatter nearly as far.** A change of 1e-12 in the vehicle's mass moves van 93 by 1.9% and 0.14 K, coupe 86 by 0.12% and 0.11 K, and the taxi by 16% and 11 K.

**Give both settings.** With `within_change = 0`, which is the default, coupe 86 made only **6.1** steps a round trip, in 15 passes. Its worst output was no better, at 0.12%, and its temperatures were within 0.03 K.
With 0.03 it made 19.4, in 10.5 passes, and was off by 0.14% and 0.12 K. So we recommend `within = 1e-5` with `within_change = 0.1`. No other value of `within` was tried at full length.

**A second family.** The prototype's trucks were not kept. So [other_exports.py](experiments/other_exports.py) puts the older equations of `other_vehicles.py` into Modelica: cars, hybrids, trucks and buses, from 25 other models.
The translation is ours, and none is cut at a stiff shaft, so they are easier than those trucks. Version 1 made a median of 61 on the first 16,000 steps of one seed, and nothing was changed for them.

| Ten of seed 377291, at full length | Median | Worst | Aim |
| --- | --- | --- | --- |
| Steps a round trip | 65 | 53 | 30; 12 |
| Passes | 7.4 | 8.9 | 8 |
| Master's ms a round | 1.9 | 3.5 | 5 |
| Worst output | 0.6% | 11%, of a relay | |
| Temperatures | 0.02 K | 0.08 K | 0.1 K |
| The sum of the motor's current, or of the engine's waste heat | 0.007% | **1.6%**, in a hybrid that both drives and charges; then 0.08% | 0.1% |

**On a fleet** with four busy cores, 9,000 steps of a vehicle with the costly pack made 20.2 steps in its longest round trip, of 87 ms, and had the reference's bits. No whole run was timed on a fleet for this page.
The master's fits were not tried on exact runs, so the hosts' probes and echoes stay.

## Where the rounds went

We plotted, for each round, how many bands each signal's guess had missed by in each step of the window. That showed three things which no total had.

- **Rolling counters.** Past its unit's last answer, a whole number was held. The vehicle controller took that for a dead bus, and cut the torque in every new row. So each row's first passes were wasted.
- **One noisy signal.** The chassis's acceleration stops the front in 30 to 45% of dry rounds. Each new pass of the chassis gives it new noise, which is larger than its band.
- **On ice, only the first few rows ever settle.** Each switch of a valve must go round the loop, whatever the band: `within_change = 0.3` left the pace at 31.7.

Each change by itself, as geometric means of steps a round (passes), over 16,000 steps. *Mixed* is city, touring, nordic and desert, and *icy* four nordic runs.

| Change | Runs | Before | After | Kept |
| --- | --- | --- | --- | --- |
| A signal that has just repeated itself goes on doing so | Mixed | 57.5 (8.3) | 64.0 (7.9) | Yes |
| A window is 12 rounds' steps plus 16, not plus 64 | Icy | 31.7 (9.7) | 31.7 (8.6) | Yes |
| Plus 32, with a pace that forgets in 5 rounds, not 12 | Icy | 31.7 (9.7) | 29.9 (8.1) | No |
| 8 rounds' steps | Mixed | 64.0 (7.9) | 54.9 (6.8) | No |
| Trends over 4 steps; over 1; not 16 | Mixed | 64.0 (7.9) | 65.8 (7.6); 67.1 (7.3) | No: chatter would widen bands again |
| A tenth of the shared evidence; a longer memory; a tenth of the ridge | Icy | 31.7 (9.7) | 30.6; 30.1; 29.8 | No |
| Guesses are rounded by up to a 32nd of their band | Mixed | 64.0 (7.9) | 63.1 (7.8) | Yes |
| By up to an 8th | Mixed | 64.0 (7.9) | 60.8 (8.1) | No |

Rounding takes a step's stored inputs from 198 bytes to 58, or 53 by an 8th. On links it gained nothing by itself, as changes were packed with their last zeros. Now those are left out.
With that and all else here, a dry run's scouts took 1.6 kB a step on a fleet, where three others had taken 2.2 to 2.5.

## Which units are costly

No measured time may decide a bit, and a scenario has no key for it.

| Rule | Verdict |
| --- | --- |
| The scenario names them | That is tuning, and a customer cannot see what a model costs. |
| The supplier's policy names them | A change of a host's file would change results. |
| Units that the loop hardly feels go less often, whatever they cost | See below. It was never quicker. |
| **A model whose description lists 200 continuous states or more is large** | Chosen. It depends on the FMU alone, and only that one fact is published. |

The packs of 15, 96 and 384 states take 0.01, 0.1 and 0.5 ms a step. By our estimate, resting pays from about 0.25 ms.
**The rule is crude.** It misses a model that hides its states, or is slow for another reason, which then takes 8 passes. And a large model that is quick, in the middle of the fast loop, costs two thirds of the pace:
calling the chassis large gave 29 and 33 steps a round in place of about 90. Had it been as slow as the pack, resting would have paid even there.
The tests' ring of three cheap toys makes 9.0 steps a round, and 4.9 if one counts as large.

We had hoped that the seven thermal and battery units could all take short passes near the front, and a whole one in every fourth round. The older pass's rows then stand in beyond the short one,
and the difference at the seam is fed to the linear model. That cut their passes from about 6.5 to 4.2, but raised the others' as much: 53 steps a round (7.7) against 64 (7.9). With no whole passes, the pace fell to a third.
For the pack alone it was no better than resting. [within_short_passes.patch](experiments/within_short_passes.patch) has it.

**A large model's scout had one checkpoint,** as it dirties 4 MB, so it went back to the last front in every round. That cost about two passes: 8.4 where 6.2 were asked for.
Allowing 4 MB to every scout was wrong. OpenModelica's controllers wander through their heap, so theirs grew from 2 to 42 MB. A scout may now keep checkpoints of twice what its first step dirtied, up to 8 MB.

## Going on while a large unit computes

On 256 cores, every last run of a short night was icy with the costly pack, at 145 steps a second on idle hosts. A night of 15 minutes needs 200. The others waited for each of the pack's passes.
Now its answer belongs to a later round, however early it comes, and the front stands still until then.

These are four icy runs of 10,000 steps with the small pack called large. The clock gives a round 94 ms, and the pack 0.55 ms a step. That pack has one checkpoint, which adds about 0.7 to its passes.

| It goes in one round of | Answer used, rounds later | Of the window | Steps a round | Its passes | Steps a second |
| --- | --- | --- | --- | --- | --- |
| 4, as before | 0 | All | 30.2 | 4.2 | 158 |
| 4 | 1 | All | 29.7 | 4.3 | 176 |
| 4 | 2 | All | 24.5 | 4.7 | 175 |
| 4, with a window of 20 rounds' steps | 3 | All | 20.9 | 5.7 | 167 |
| 4, likewise | 1 | 70% | 28.4 | 3.6 | 181 |
| 2 | 1 | 50% | 26.1 | 4.5 | 182 |
| **3** | **1** | **60%** | 27.4 | 3.8 | **186** |

Dry runs went from 262 to 298. Our wrong guess was that hiding the whole pass would gain most: an older answer costs as many rounds as it hides.
The slowest of the four makes 142, and would make 190 if the pack cost nothing. **So at 90 ms no rule for costly units brings such a run within 15 minutes.**
Overlapping the real pass with the next span would gain another 10%. Version 3 does that.

## All CPU

Four runs, one of them icy, took 12,000 steps on a fleet of 28 hosts and 3 brokers on four cores, before guesses were rounded. By `perf`, the CPU went to:

| Scouts | Real and second copies | Drivers | Brokers, agents and the relay |
| --- | --- | --- | --- |
| 1.2 ms a step | 0.32 | 0.32 | 1.35, much of it the ticks of idle processes |

No function had over 1.1% of the samples, but for Python's own loop. In a broker, the fits took 16%, writing to links 21%, and packing guesses 4.5%.
The accepted rows that each guess repeats were a small part of that. So they still travel, but are skipped and copied as whole rows. That was not timed by itself.
On 256 cores the models were three quarters of the workers' CPU, so passes are what counts.

Vectors for the master's arithmetic ([within_vectors.patch](experiments/within_vectors.patch)) gave the same bits, and the same 3.6 ms a round when a touring run's answers were replayed.

## Version 3: the slowest run

[The whole night](where-the-time-goes.md#the-coupled-night) waited for icy runs with the costly pack. So we took one apart, on the simulated clock at 90 ms: 8,000 steps of seed 71's run 34.

| Of its 36.5 s | Share |
| --- | --- |
| 294 round trips | 72% |
| Waiting for scouts, mostly the pack's | 17% |
| The pack's real pass, with nothing beside it | 9% |
| The master's arithmetic | 2% |

Its rounds are of two kinds. On a patch of ice they gain 3 to 15 steps, and the pack's pass hides behind them. Between patches they gain about 90, and all wait for the pack.
We found no way to fewer rounds, so the changes are to the rest. Constants were chosen on seed 71. The figures below are of seed 583311, over 16,384 steps, once each, unless they say otherwise.

| Change, by itself | Before | After |
| --- | --- | --- |
| **Scouts keep their checkpoints.** The costly pack's passes, in two icy runs and a dry one | 3.44, 3.71, 3.45 | 2.64, 2.98, 2.56 |
| All their scouts' CPU, in real passes of the pack | 5.7, 6.6, 5.7 | 5.0, 5.9, 4.9 |
| A city run: its small pack's passes; all units' | 8.6; 7.1 | 6.8; 6.8, and no less CPU that we could see |
| **The real pass overlaps the next span.** Its share of those three runs' time | 11%, 10%, 17% | Only the last span's, if its host has a second core |
| **A span ends early only below 12 steps a round.** Three icy runs' passes | 8.7, 10.2, 9.3 | 8.7, 9.0, 8.6 |
| Their steps a round | 35.5, 26.8, 31.2 | 35.5, 29.8, 32.8 |
| Four icy runs of seed 71: passes; steps a round | 9.1; 28.7 | 8.3; 28.6 |
| **Bands are worked out a signal at a time.** For a span of seed 71, four tries | 52 to 78 ms | 16 to 21 ms, with the same bits |
| **A master packs only a guess's tail.** Copying and packing guesses, of a broker's samples in the night | 5% | Not timed. It handles a window and a round's steps, in place of half a span. The bytes are the same. |

CPU is given in real passes because the machine's speed varied by half between runs. For the same reason the simulated clock showed no gain from the checkpoints.

**Checkpoints.** We had thought them mended. But the pack took 3.7 passes where 2.8 were asked for, and each extra stretch was just as long as the front's last advance.
Its first step dirties 337 pages, and a later one 296 more. It also leaks a page in every 65 steps, as the controllers do. So after 2,500 steps it had passed twice its first step's pages, and had one checkpoint for the rest of the span.
Measuring the room after 32 steps changed nothing, as the second buffer comes later. Now the room is three times the most that one step has dirtied. A scout that outgrows it protects its unchanged pages again, and gets its checkpoints back if that makes room.

**The overlap.** A real unit still never passes the last logged span, and a span is still logged only once all real units have come to its start. So a takeover is as it was.
Only the costly unit's scout no longer waits for its real unit: it has already computed that span, and goes on from there.

| When the real unit takes the span | Verdict |
| --- | --- |
| All at once | A worker takes messages in order, so the next guess would wait for it as before. |
| In rations, for all units | We estimated a quarter more messages, to hide a tenth of a second. Not built. |
| **With each guess, as many steps as the scout was asked for** | Chosen. Both are done at about the same time, and the unit has caught up after two fifths of the next span. |

A new copy catches up before it is asked. A unit with no guess for 5 s gets all its steps, so that a stall holds back no rows. Neither decides a value.
It costs memory: a scout's ring has up to 12,288 rows, not 8,192. The slower real pass also makes more rows wait long enough to be written as drafts.
On a fleet with two cores, the pack's scout lived through two spans' ends and repeated nothing. Its guesses paused for 1.7 s at each, where its real pass takes about 4. Two cores cannot show the gain in a whole run's time.

**Early ends.** On ice a span reached 160 rounds after about 4,000 steps. Each new one assumes 128 steps a round, and so wastes about 35 rounds' wide windows. We had expected fewer rounds, and got mainly fewer passes.
The price is that an icy run saves half as often, and a takeover repeats up to 683 rounds.

**What gained nothing.** These are geometric means of four icy runs of seed 71. The small pack is called large and is given 0.55 ms a step, the others 0.02, and no real pass counts.

| The costly unit's rule | Steps a round | A second | Its passes | The chassis's |
| --- | --- | --- | --- | --- |
| **One round in 3, for 60% of a window of 16 rounds' steps** | 27.5 | 239 | 2.8 | 9.6 |
| At least 200 steps, or the whole window | 27.5 | 236 | 3.1 | 9.6 |
| That, in one round of 4 | 24.1 | 216 | 2.7 | 9.5 |
| 45% | 25.6 | 237 | 2.4 | 9.6 |
| A window of 22 rounds' steps | 28.4 | 234 | 3.1 | 11.4 |
| Of 12 | 24.3 | 227 | 2.5 | 8.2 |
| Of 12, one round in 2, for 45% | 23.1 | 229 | 2.7 | 7.8 |

The master's arithmetic takes 2.5 to 4 ms a round on ice, and 5 to 7.5 on dry roads, on busy cores. So the aim of 5 is still missed there. No line of it has a tenth of its time, and it was left alone.

**Under faults.** The light stories of `test_faults_and_placements_change_no_bit` passed seeds 2000 to 2248, in 231 of which a scout went ahead of its real unit.
The whole stories 20000 to 20051 found no wrong bit, and had such a scout in 30. In 20014 a run of one step, which has no rounds, waits for a third host that the story lacks (bug 4860).
On a fleet, a vehicle with the costly pack took 7,000 steps in spans of 1,024, while its master was paused and its pack's host was killed, cut and paused, six times in all. It had the reference's bits.
Version 3 has not been compared with exact runs, nor run at full length for this page.

## What is left

- A round for each switch on ice. Only a model of the controller's thresholds could foretell those.
- A span's record could go once its rows are saved.
- A new span takes about ten rounds to fill its window and fit its models. It could inherit both, but a branch has only rows to begin from.
- One supplier's wired units could share a group, if that owed nothing to costs. A loop of one supplier that feeds a coupled one takes about a step a round.
- A family with a stiff coupling between two suppliers. The prototype made only 15 steps a round trip on such trucks, and they were not at hand.
