# Checking the promises

## The problem

The simulators run the protocol code on fake disks and networks, and were written with it. They cannot see what lies
between the parts: real processes, SQLite, unpacked FMUs, the client's retries. So the checker was written from the
promises and the docs by a model that had written none of the product. It read the fleet's and the client's code in
order to drive them, and the rest only to explain failures and to plant bugs.

## Choices

| Choice | In place of | Why |
| --- | --- | --- |
| Record first, judge afterwards | Assertions in the clients | A failure can be studied, a record can be doctored to test a rule, and a real cluster's record is judged the same way. |
| An own loop of FMPy calls | `convoy reference` | That shares the scenario's resolver and the native loop with the product. It costs speed: 4,300 steps a second for 14 units. |
| Order two answers only if they do not overlap | A general linearisability search | Each value only grows or is set once, so one sweep decides it. |
| A profile for each broker | The ordinary client alone | That one asks a second broker when an answer is doubtful, and so hides a minority's answer. |
| Keep rows in pieces named by hash | Digests | A wrong value can be shown, and repeated fetches take no room. |
| Timing rules only from 10 s after the last change | The 5 s targets | The machine was often saturated. Benchmarks measure the targets. |

## Does it catch anything?

The tests doctor a true record in 20 ways. Six bugs were also planted in copies of the product:

| Planted | Caught by | In |
| --- | --- | --- |
| Inputs one step late | rows are exact | one chaos of 45 s |
| A key does not stop a second commit | batches are whole and single | the same |
| Status shows unsaved steps | saved_step never falls | the same |
| A new connection rebuilds its units | only lost units are rebuilt | the same |
| Status does not confirm the master | minorities show null | a directed test; that chaos **missed** it |
| An old disk passes for current | saved_step never falls | a directed test; not tried in a chaos |

So `tests/promises` stages the rare orders of faults by hand, and does not leave them to a seed.

## What it found

Chaos runs on one shared 32-core Xeon, at load averages of up to 180: `demo`, `night`, `delayed`, `chain` and `exact`,
3 and 5 brokers and replicas, with and without a witness, nearly all with 75 s of faults.

| Code | Chaos runs | With a broken rule | Faults | Runs finished | Statuses | Rows compared | Recoveries (from snapshots) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Several commits, before the fixes to the master | 74 | 14 | 1,917 | 3,670 | 1.9 million | 70 million | 3,477 (143) |
| With those fixes | 27 | 0 | 1,164 | 1,307 | 0.6 million | 19 million | 1,915 (77) |
| 1d6efb5 | 30 | 1 | 1,357 | 1,435 | 0.7 million | 23 million | 1,524 (64) |

No row was ever wrong, no saved step was lost, and no batch was split or doubled. These were found and fixed:

| Failure | Chaos runs | Cause |
| --- | --- | --- |
| 144 runs failed as if their model had crashed | 2 | A host with a damaged disk trusted its unpacked libraries. They now have checksums. |
| A stalled run showed `running` for 3 s | 4 | After a hand-over, a broker that had never met the host took it to have fallen silent just then. |
| A unit on a sound host was rebuilt | 3 | A move released the old copy before the new place was saved, and then the master changed. |
| Every unit was listed as recovered at step 0 | 1 | The initial exchange was saved, and the places after it were not. |
| A damaged store was logged as a bug | 3 | Requests and hosts' messages that met the damage first. The second path is the one failure of 1d6efb5; its fix has a test, but no chaos has run on it. |
| A stopped worker held its run up for as long as it was stopped | by hand | Hangs were counted only inside FMI calls. |

Also tried, with no rule broken: all brokers dead for 150 s, a supplier cut off or paused for 150 s, and twice the
replacement of two brokers amid random faults.

## Wrong guesses

- Four chaos runs "found" snapshots on the brokers. The matching bytes were the snapshot's header, which repeats the
  names and parameters that the broker had sent. Windows that hold names are now left out for snapshots, so a model's
  state that is all text would be missed.
- A low `recovery_target_s` was expected to give snapshots. It gave none: no snapshot is taken while a replay is quicker
  than a download. A costly pack gave none in `demo` either, as its group holds the BMS, which cannot save its state.
  The motor is now the costly one.
- Two runs were lost to the fault maker itself, which followed a dangling link when it copied a host's disk.

## A second check, on 28af95a

Another model, which had written none of the product, checked the four promises and the tables of docs/guarantees.md,
through the 15 rules of docs/chaos.md. It used seeds 9101 to 9126 with 75 s of faults: `demo`, `night` (1,500 steps),
`delayed` and `chain`, each with 3 and 5 replicas, with and without a witness.

| Chaos runs | With a broken rule | Faults | Runs finished | Statuses | Rows compared | Recoveries (from snapshots) | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 26 | 5 | 498 | 2,400 | 828,471 | 10.2 million | 797 (13) | 209 |

Fourteen rules held in every run. **"Only lost units are rebuilt" was broken** for 12 units, in seeds 9101, 9105, 9107,
9110 and 9121. In each case a draining host had let go of a group that had taken its last step, before those rows were
saved. The master then changed, rebuilt the group, and listed that as a recovery. The rows were exact. This is not
fixed in 28af95a, and the rule was not loosened. Holding the copy until its rows are saved would let a stalled run hold
up a drain, so the better fix is to list the rebuild as a move.

`ef0a984` does that, with a regression test. On it, those five configurations, each with its own seed and a new one, kept
all 15 rules: 211 faults, 630 finished runs and 3.5 million rows. The author of the master ran these. A seed does not
replay a failure exactly, so the regression test is the stronger evidence.

Before the second check, scripts that use only the commands tried what the chaos does not, on real fleets:

| Tried | Outcome |
| --- | --- |
| Initial values that never settle, delays, sampling, factor and offset, an FMU that counts its calls | The same bits as plain FMPy. Int64 extremes came through whole. |
| NaN, discard, error, an early end, a crash, a hang | Each failed its run alone, naming the unit and the step. |
| 21 faulty scenarios, each beside a sound one | Refused with status 2, and nothing stored. |
| A mistake in the arguments, with `--json` | It printed no document. Fixed. |
| Every fleet verb; `data` emptied, old, or swapped between hosts; `up` after `down` | As promised. A broker refuses to start on another broker's `data`. |
| One broker's disk full; then all of theirs and a host's | Runs went on, or stalled until there was room. Nothing was lost. |
| A batch too large for the disks or the seats | Refused. One that fits in total but in no packing waited in silence; it now says why. |
| Adding and removing brokers under load; an override | Runs went on, to the same bits. |
| Starting two written-off brokers again | They formed a second cluster, and `saved_step` fell. They now turn callers away once they reach a survivor. |

## On separate machines, at 155e038

`convoy fleet record` loaded 3 brokers and the night's hosts, each on its own virtual machine, for 185 s with vehicles of
1,500 steps. Meanwhile, from outside: one broker lost power; all three did, twice; one came back with an empty disk while
a host did too; a supplier's hosts all lost power; a broker and a host were paused; and the network cut off a broker, a
supplier, one direction between brokers, and all three brokers from each other. Power loss dropped unsynced writes.

The seven rules that need no list of faults were kept, over 562 submissions, 370 finished runs, 237,334 statuses and 1.15
million rows. The other eight were not checked there. No broker logged an error.

`verify` was first run by mistake while `record` was still writing, and reported all 414 runs as gone. It takes a record
with no final status for one in which nothing survived, and should say that it is unfinished instead. It now does.

## A third check

A third model, which had written none of the product, listed the promises of the design, the contract, the README and
`docs/`, and set them against the 15 rules. It read the product's code only afterwards, to drive it and to explain failures.

| Promise | Before | Now |
| --- | --- | --- |
| The four promises; `saved_step`, rows, ends, `submit`, `cancel`, `failed` and `recoveries` | 15 rules | The same. A run that fails is caught even if it is deleted later. |
| A stalled run names whom it lacks; `error` is for failed runs; units stay on their owner's hosts | Only for a lost supplier | "statuses make sense" |
| A broker that cannot prove a step shows `null` | Only with no majority anywhere | Also one that clients reach and its peers do not. |
| A key with other scenarios is refused | Never tried | "batches are whole and single" |
| An unfinished run has no whole result; a manifest is true; models are pinned by hash | No | "results say what they are" |
| `--no-scouts` | Sent, not checked | "scouts keep in bounds", from the cluster's own word. |
| A deletion is for good, and a refused one changes nothing | Never tried | "deletions hold", "acknowledgements hold" |
| Any broker answers any request; an emptied one gets everything back | No | "sound brokers answer", "brokers agree in the end" |
| Ended runs free their places; a woken host's copies are ended; hosts come back by themselves | No | "hosts end empty" |
| Brokers are added and removed while runs go on | By hand | A fault of the chaos. A founder is never the one removed. |
| Priorities and seats | Never used | In the load. No rule checks their order or their limit. |
| Times, link shares, full disks, overrides, models that fail, trust, formats, forecasts | No | No: [docs/chaos.md](../docs/chaos.md#what-the-rules-leave-out) says what checks most of them. |

The tests now doctor a true record in 36 ways. No bug was planted in the product for the six new rules.

| Choice | In place of | Why |
| --- | --- | --- |
| A record ends with a mark | Taking the final status for its end | The final rows and the inspections come after that status. Older records still end with it. |
| An unfinished record is refused | Judging what there is | A run can be shown before its submission is answered, and so before the record knows its scenario. |
| `faults.csv`, whose presence says that it is complete | JSON lines, and editing the record's first line | A shell can write it. Names are checked, since a misspelt one would switch a rule off unnoticed. |
| `watch` starts the node | Finding its processes by their command lines | Workers and `convoy host drain` look like the agent, and only a parent learns the exit status. |
| The verdict counts the statuses that each timing rule judged | "kept" alone | In the first chaos that was counted, two of those rules had judged none. |

### What it found

| Failure | Where | Outcome |
| --- | --- | --- |
| A run went on saving through a 19 s cut of a supplier, whose feed-forward unit had already delivered every row. The rows were exact, and the guarantees' table allowed it, but promise 3 does not. | Seed 31107, on 100b383 | The rule stayed. 931ada7 pauses such a run, with a test. |
| The same if that unit's host had been drained before the cut. The fix had exempted it. | Staged by hand, on 56e5a40 | Fixed in 5eec24e. Staged again on 46052c6, and with a change of master: both held. |
| "Others go on": a run showed `running` and saved nothing from a host's death until a customer cancelled it 18 s later. | Separate machines, 5eec24e, and again on 393829d | Not fixed; see below. |

In the last, the dead host's 83 motors all went to its supplier's one other host, which had one core, while the vault was
coming out of an 8 s hang. 25 of them were the costly ones, at about 1.6 ms a step, and 12 such were there already. The
cheap ones' runs saved again within 6.8 s. The costly ones' did so roughly in the order of their replays' lengths, from
5 s for 19 steps to 19 s for 500. This run had up to 1,300 to replay. So it was very likely still replaying, but its
cancellation hides the proof. The rule allows a recovery 15 s, and was not loosened. The same plan of faults on 393829d,
with other vehicles, broke it for five runs at the same fault. Those were left to go on, and each then listed the recovery of
its motor, which confirms the cause. No other order of replays and live steps was tried.

### Counts

On one machine, each with 75 s of faults and a seed of its own. Later commits are fixes that came from elsewhere; the last,
393829d, is in [docs/chaos.md](../docs/chaos.md#results).

| Code | Seeds | Chaos runs | With a broken rule | Faults | Runs finished | Rows compared |
| --- | --- | --- | --- | --- | --- | --- |
| e37d0de and just after, with 15 rules | 31000-31006 | 7 | 0 | 140 | 435 | 2.2 million |
| The newest commit, while the product changed | 31100-31125, 31506-31507, 31700-31723 | 52 | 1 | 911 | 2,086 | 18.5 million |
| 5eec24e | 52003-52007, 52108-52112, 52213-52217 | 15 | 0 | 325 | 826 | 6.6 million |
| 46052c6 | 63002-63005, 63110-63113, 63218-63220 | 11 | 0 | 228 | 371 | 3.9 million |
| 3ce0d0d | 74004-74006, 74111-74112, 74218-74219 | 7 | 0 | 112 | 286 | 3.1 million |

On separate machines, with all 21 rules. The 3-replica records have nearly the same plan of faults as the one in the docs.
The 5-replica ones add two brokers that lack data at once, and partitions of 2 and 3, and of 2, 2 and 1.

| Code | Replicas | Seed | Open runs | Broken | Faults | Runs finished | Rows compared | Recoveries (from snapshots) | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b8a9232 | 3 | 8101 | 20 | none | 43 | 183 | 0.9 million | 116 (3) | 23 |
| 11eeb42 | 5 | 8102 | 60 | none | 21 | 303 | 1.0 million | 199 (21) | 144 |
| 5eec24e | 3 | 8201 | 100 | others go on, for one run | 44 | 518 | 1.5 million | 619 (7) | 314 |
| 5eec24e | 5 | 8202 | 60 | none | 22 | 253 | 0.9 million | 164 (27) | 90 |

Five replicas were not checked on separate machines after the two changes to elections, 3ce0d0d and 393829d.
