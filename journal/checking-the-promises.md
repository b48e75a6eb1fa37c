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

## The rules

| Rule | Broken if |
| --- | --- |
| saved_step never falls | An answer shows less than an earlier one. |
| statuses make sense | A status contradicts itself or its scenario. |
| rows are exact | A fetched row differs in a bit, a type or a column. |
| ends are final | An ended run changes its state or step. |
| batches are whole and single | A batch is seen in part, twice, or although it had to be refused. |
| acknowledgements hold | An accepted batch is gone, a sound one refused, or a cancelled run still going. |
| refusals hold | A refused submission or deletion takes effect. |
| runs finish | A run fails, or after healing makes no progress for 120 s. |
| results say what they are | A whole result lacks rows, or a manifest or digest is wrong. |
| rows are confirmed | A saved row is withheld, a unit gives new rows from a snapshot that is no pure image, or a run finishes with steps that were computed only once. |
| changes name their makers | A run does not say who submitted or cancelled it. |
| scouts keep in bounds | A run has scouts against its will, or one disagrees with its unit. |
| deletions hold | A deleted batch goes on, or is listed in the end. |
| brokers agree in the end | 30 s after the last run, their lists differ. |
| hosts end empty | By then a host holds a unit, or lacks a link to a broker. |
| minorities show null | A step is shown without a majority, or after 10 s no missing broker is named. |
| lost suppliers stall | After 10 s, one of their runs saves a step or does not name them. |
| others go on | 10 s after the last change, a run that lacks nothing stalls, or saves nothing for 5 s. |
| sound brokers answer | Likewise, a broker without a fault answers no status for 5 s. |
| only lost units are rebuilt | A unit has more recoveries than its hosts had faults. |
| seats are kept | A model has more instances than `--seats`. |
| the queue keeps its order | A run starts 5 s before a like one that outranks it. |
| brokers hold no secrets | Their disks hold 95 bytes in a row from the first 64 KiB of an FMU, a file in it, or a snapshot. |
| hosts do not listen | A host's process has a listening socket. |
| nodes log no bugs, nodes stay up | A log has a traceback, or a node with a sound disk exits. |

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

A third model, which had written none of the product, listed the promises of the design, the README and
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
| "Others go on": a run showed `running` and saved nothing from a host's death until a customer cancelled it 18 s later. | Separate machines, 5eec24e, and again on 393829d | Not fixed then; see below. |

In the last, the dead host's 83 motors all went to its supplier's one other host, which had one core, while the vault was
coming out of an 8 s hang. 25 of them were the costly ones, at about 1.6 ms a step, and 12 such were there already. The
cheap ones' runs saved again within 6.8 s. The costly ones' did so roughly in the order of their replays' lengths, from
5 s for 19 steps to 19 s for 500. This run had up to 1,300 to replay. So it was very likely still replaying, but its
cancellation hides the proof. The rule allows a recovery 15 s, and was not loosened. The same plan of faults on 393829d,
with other vehicles, broke it for five runs at the same fault. Those were left to go on, and each then listed the recovery of
its motor, which confirms the cause. No other order of replays and live steps was tried.

### Counts

On one machine, each with 75 s of faults and a seed of its own. Later commits are fixes that came from elsewhere.

| Code | Seeds | Chaos runs | With a broken rule | Faults | Runs finished | Rows compared |
| --- | --- | --- | --- | --- | --- | --- |
| e37d0de and just after, with 15 rules | 31000-31006 | 7 | 0 | 140 | 435 | 2.2 million |
| The newest commit, while the product changed | 31100-31125, 31506-31507, 31700-31723 | 52 | 1 | 911 | 2,086 | 18.5 million |
| 5eec24e | 52003-52007, 52108-52112, 52213-52217 | 15 | 0 | 325 | 826 | 6.6 million |
| 46052c6 | 63002-63005, 63110-63113, 63218-63220 | 11 | 0 | 228 | 371 | 3.9 million |
| 3ce0d0d | 74004-74006, 74111-74112, 74218-74219 | 7 | 0 | 112 | 286 | 3.1 million |
| 393829d | 74007-74022, 74113-74128, 74220-74221, 85002-85005 | 38 | 0 | 755 | 2,047 | 15.1 million |

On separate machines, with all 21 rules. The 3-replica records have nearly the same faults as those in the docs.
The 5-replica ones add two brokers that lack data at once, and partitions of 2 and 3, and of 2, 2 and 1.

| Code | Replicas | Seed | Open runs | Broken | Faults | Runs finished | Rows compared | Recoveries (from snapshots) | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| b8a9232 | 3 | 8101 | 20 | none | 43 | 183 | 0.9 million | 116 (3) | 23 |
| 11eeb42 | 5 | 8102 | 60 | none | 21 | 303 | 1.0 million | 199 (21) | 144 |
| 5eec24e | 3 | 8201 | 100 | others go on, for one run | 44 | 518 | 1.5 million | 619 (7) | 314 |
| 5eec24e | 5 | 8202 | 60 | none | 22 | 253 | 0.9 million | 164 (27) | 90 |
| 393829d | 3 | 8301 | 100 | others go on, for five runs | 44 | 392 | 1.3 million | 819 (21) | 321 |

## A fourth check, for 0.3.0

It was again made by a model that had written none of the product. It went through the promises once more, and through
the rules themselves.

| Gap | Now |
| --- | --- |
| No rule for seats or for the queue's order | Two rules, so 23 in all. |
| A founding broker was never the one removed | A fault of the chaos. |
| "Others go on" compared only the first and last status between two faults, so a long fault excused a long pause | It holds for any 5 s, as the docs had said. |
| Batches were too small ever to reach 400 open runs, which is the night's load | They grow with `--open-runs`. Nearly all that follows was found at 400. |
| The audit log names all that ran, through a power cut | No rule, as an emptied disk takes its log along. A script compared the logs of the other hosts with the statuses: in each record that it read, none of 11,000 to 23,000 placed units lacked its entry. |

### What it found

Every failure was one of time, or a needless rebuild. No row was wrong, and no saved step was lost.

| Failure | Where | Cause | Outcome |
| --- | --- | --- | --- |
| Runs saved nothing for up to 45 s after a host's death | Separate machines, seed 8301, at 393829d and again at fa8a59d | One core inherited 80 motors, and replayed them beside its live steps. | [Fixed](heirs.md) in 7e94349, at that load. |
| Units on sound hosts were rebuilt | Seed 96400, at 584a5fe | A restarted broker mastered runs before their host had dialled it. | Fixed in 9c3d78b and 75f3c60. |
| 48 runs stood still while their groups went back and forth | The same record | Moves between hosts that were all full. | [A new rule](placement-and-moves.md) in 7639eda. That ended most moves, and not the pauses. |
| Units on sound hosts were rebuilt, 69 to 150 in a record | Seed 96400, at 7095d1b | Workers waited over 60 s in `fork()`, and were taken for silent. | Fixed in 7cbbb72. |
| Runs saved nothing for up to 17 s after the brokers had lost power | Separate machines, seed 8402, at 3d46aca | New masters started all loops' scouts at once, and a [starved scout](starved-scouts.md) was killed and forked anew. | Mostly fixed in 6d7a305 and 8c1959a: 259 such pauses became 17, and none when only the brokers lost power. |
| Pauses of 7 to 10 s after a move, with no fault | The same record | The successor took over 64 steps behind. | Fixed in 1575118: 18 became none. |
| Pauses of up to 21 s after a host's death | The same record | One core inherited 302 motors, 80 of them costly. | Not fixed. 8c1959a had 13 such pauses in place of 97, but up to 25 s for 347 motors. |
| An override did not end a stall | The log's simulator, seed 5,043,576, and 0.2.0 has it too | The directory was changing members. A joining broker had the best log that was left: it refused every candidate, and was not allowed to stand. | Fixed in e21e28a. |

### One crowded machine

`convoy fleet chaos --example night --runs 40 --steps 1500 --brokers 6 --open-runs 400 --gap 5 --seconds 150 --seed 96400`
puts up to 10,000 processes on 6 cores, at a load of 500 to 1,500. Each row had an 8-core EPYC virtual machine to itself.

| Code | Moves | "Others go on" broken | Needless rebuilds |
| --- | --- | --- | --- |
| 584a5fe | 2,206 | 150 | 52 |
| 7095d1b: workers and scouts give way to replays | 3,602 | 335 | 150 |
| That with the new rule for moves | 1,256 | 199 | 69 |
| That, with milder niceness | 704 | 487 | 127 |
| The new rule, and a rest after a queued fork; twice | 637, 1,298 | 170, 164 | 0, 0 |
| c97714f with `--scoutless 1` | 1,086 | **0** | 0 |
| 1575118: a rest after a starved scout | 779 | 139 | 0 |
| 8c1959a: a new master spreads its tries of scouts | 721 | 56 | 0 |

A broker also left requests unanswered for 9 and 30 s, in the second row and in the fifth. A further try, with the rest and the
milder niceness, gave no verdict: a killed process had not ended after 60 s, and the chaos gave up. Seed 98400, on all 8 cores, broke the rule 3
times at 1575118 and never at 8c1959a. Two records of one commit can differ twofold in moves, so trust only the large steps.

### Wrong guesses

- That niceness had made this case worse, since 584a5fe had broken the rule only 48 times on another machine. On like
  machines it broke it 150 times, and the rebuilds were there too. The run with no scouts is what showed the cause.
- That the rest after a starved scout would end these pauses. It acts only once a scout has failed, and a new master started
  all its loops' scouts in the same second.
- That a 3-minute chaos on a shared machine says something about time. Seed 97001 broke two rules, but five brokers that had
  been started over 9 s all began to listen within 32 ms, 11 s after the last: most likely they had waited for the disk
  that other work was using. Seed 97002 gave no verdict, at a load of 2,900. Large records then got machines of their own.

### Counts

Before 8c1959a, whose figures are in [figures/promises.md](figures/promises.md). On one machine, with up to 40 open
runs, 25 records from f5616a0 to 1575118 had a verdict, and only 97001 broke a rule. Records that were stopped
for a newer commit are not counted. On separate machines:

| Code | Replicas | Seed | Open runs | Broken | Faults | Runs finished | Rows compared | Recoveries (from snapshots) | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9c3d78b | 3 | 8301 | 100 | none | 11 | 825 | 2.1 million | 237 (85) | 398 |
| 6c9276f | 3 | 8401 | 100 | none | 40 | 819 | 2.3 million | 1,032 (83) | 359 |
| 3d46aca | 5 | 8402 | 400 | others go on, 374 times | 46 | 928 | 2.3 million | 4,407 (248) | 2,492 |

The first had only the heir's case, three times: 53 to 80 motors, whose runs paused for 6.8, 11.6 and 6.6 s at worst. These
machines finished twice as many runs as those on which fa8a59d had failed, and fa8a59d was not run on them. So the measure
of that fix is `bench/heir.py`, which had both on one machine.

## A fifth check, for 0.4.0

It followed the changes that confirm snapshots from step 0, decide requests once, give instances their own files, halt on lost
data and close models. It was made by a model that had written none of them.

### The checker had stopped looking

It took `confirmed_step` on trust, so a finished run that withheld half its rows would have passed. "Snapshots are confirmed"
now bounds it, as does the system simulator, and "changes name their makers" is new too.

The first two records had 52 faults and **one** recovery from a snapshot. A victim is one of many hosts, and most faults end
before the 4 s that make it dead. Two new faults take the host with the dearest replay for long enough, and hit the master or the
restored unit during an audit. From seed 410005 on they were also drawn far more often than by default: 16 and 8 times in about 50.

| Seed | Example and steps | Faults | Runs finished | Rows compared | Recoveries (from snapshots) | Statuses with rows withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 410001 | `night`, 12,000 | 22 | 21 | 2.2 million | 3 (0) | not counted |
| 410002 | `costly`, 5,000 | 30 | 13 | 0.7 million | 3 (1) | not counted |
| 410003 | `hard`, 15,000 | 38 | 11 | 3.5 million | 82 (1) | 4 |
| 410004 | `demo`, 20,000, 5 seats | 22 | 15 | 3.9 million | 17 (9) | 757 |
| 410005 | `heavy`, 12,000 | 20 | 24 | 3.6 million | 50 (13) | 2,210 |
| 410006 | `demo`, 10,000, 5 replicas, no witness | 20 | 24 | 2.2 million | 58 (38) | 3,345 |
| 410007 | `delayed`, 60,000 | 13 | 24 | 3.3 million | 58 (12) | 1,218 |
| 410008 | `night`, 5,000, 9 seats | 26 | 41 | 0.8 million | 29 (9) | 874 |
| 410009 | `costly`, 4,000 | 30 | 15 | 0.5 million | 20 (5) | 80 |
| 410010 | `hard`, 3,000 | 28 | 31 | 0.6 million | 50 (35) | 1,046 |
| 410011 | `demo`, 5,000 | 38 | 44 | 0.5 million | 292 (111) | 2,759 |

No rule was broken. The code went from 9a3808e to 3b7789d, on 20 shared cores, with at most 8 open runs and no `--no-scouts` batch.

Those models' snapshots are sound, and the system simulator's go wrong only at once. So `tests/master/test_audits.py` gives random
scenarios a snapshot that goes wrong late, under random faults. In 3,000 seeds, 1,405 restored a snapshot and 272 saved a wrong
row. None served one, and every run ended.

### What it found

| Fault | How it showed | Mended by |
| --- | --- | --- |
| Two audits that crashed in *different* steps failed a healthy run, and barred its build's snapshots. | Reading: `confirmed` follows the audit, so its every mishap lies in an unconfirmed step. | Forgetting a difference once a replay gets past it. |
| So did an audit that lacked a second licence in the middle of a run. | The same. | Believing a crash or an error only from the sole copy, after the last step. |
| A busy licence server made a sound snapshot "unfaithful". | 3 of 5 models on a fleet, whose licence check crashed or lay in the first step. | Excusing the snapshot if a copy from step 0 meets trouble too. |
| A failed run had "6,001 of 6,001 rows saved", and gave 5,500. | On a fleet. | Showing the confirmed step. |
| With `h,K` or `s,V` above a table's header, the units were ignored. | Trying spellings. | `s` and `h` now mark a row of units. |

`corrupted double-linked list`, once printed by a test run, is almost surely PythonFMU's. It never came back under `MALLOC_CHECK_`,
but valgrind shows its library's destructor using a `shared_ptr` that `exit()` has freed, also when FMPy alone loaded it, and nothing in
Convoy's code. Workers leave by `_exit`. The tests now finalise that library first, and valgrind no longer reports it.

Two of the four limits in `test_moves.py` that had been eased for replays from step 0 needed no easing, and are as before. The other
two moves take 30.9 and 11.1 s, against 30 and 10, of which 8.1 and 6.9 s are replay. The rest is now limited to 25 and 7 s.

### What held

- Refused deletions and submissions, with each broker in turn paused or cut off; keys through links and other spellings.
- Seven ways to write to a linked resource of 8 MiB, among them `mmap` and a restored time stamp; a flipped bit in a library.
- Snapshots that go wrong in the last step, in one row only, with a NaN, a crash or an error, or so as to set off a stop or another unit's error.
- Five losses of two or three brokers' disks. Each halted, and after the override the surviving run had the right bits.
- A policy opened on one host of two, through a restart of all but the stricter host.

### What is left

- A row of units with another row between it and the header is ignored, and so is a unit in a title's prose.
- A new run fails if a licence is refused after `Instantiate`, which cannot be told from a bad parameter.
- A change of master or a dropped link begins an audit again.

## A sixth check, with Newton's method

By a checker who had written none of the new scouts. All six records had scouts on, but for the default share of batches, and ran on a heavily loaded machine.

| Seed | Code | Example and steps | Open runs | Faults | Runs finished | Rows compared | Recoveries (from snapshots) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 96400 | `0a3a48a` | `night`, 1,500, on six cores | 400 | 11 | 338 | 0.8 million | 134 (12) |
| 96400 | `d58b229` | The same | 400 | 11 | 364 | 0.9 million | 75 (0) |
| 131401 | `c1d8410` | `hard`, 2,000 | 120 | 16 | 124 | 0.8 million | 142 (3) |
| 131402 | `c1d8410` | `night`, 2,000, 6 seats | 6 | 27 | 22 | 0.5 million | 11 (4) |
| 131403 | `c1d8410` | `costly`, 600 | 6 | 23 | 8 | 36,000 | 23 (0) |
| 131404 | `c1d8410` | `hard`, 4,000, 5 replicas, no witness | 6 | 27 | 13 | 1.1 million | 34 (0) |

No rule was broken. Reading, benchmarks and 6,000 seeds of the system simulator found these, none of which could save a wrong row:

| Fault | How it showed | Mended by |
| --- | --- | --- |
| An answer from before the scouts were recalled was taken for a later guess. The loop was then rebuilt, and lost its scouts for good. | Seed 9311321 at `0a3a48a` | A number on each guess. |
| A rebuilt loop's front goes back, which the solver refused, and later the diagnosis did too. | Four seeds at `0a3a48a`; 9320605 at `d58b229` | Recalling the scouts; counting no steps for that round. |
| Where a way round the loop passes one other supplier, an echo was just that supplier's response. | Reading | `discretion.py` |
| Late scouts [held up real steps](starved-scouts.md). | `bench standstill` | Plain steps meanwhile. |

With AddressSanitizer and UBSan, the master's tests and 292 runs whose hosts spoiled 27,000 answers' models, and some of their rows and counts, gave no report and no wrong
row. A scout cannot rewind under AddressSanitizer, so its side had UBSan alone, with its tests and only 324 hostile guesses.

**A short link is left unmended.** Twenty runs behind 1 Mbit/s took 122 s, against 37 s at `572dd92`. In the slowest loops the mean window was 20 to 35 steps,
and a round trip gave about one step. Six quick changes, one run each, did not help: a first window of 16 KiB (117 s), a mild judge for the first 16 rounds (116 s), both
(139 s), plain relaxation (128 s), a window of at least 128 steps (157 s), and at most half a round growing with the window (132 s). The cause was not traced.

## A seventh check, after the work on speed

By a model that had written none of it. **It was made on one machine only**: no other machines could be had, so real power loss
and one-way cuts were left to the simulator. Their last record on separate machines is in [the figures](figures/promises.md).

| Promises | Checked by |
| --- | --- |
| The four, and the tables of the guarantees, but for the rows below | [The rules](#the-rules) |
| A failing model ends its run alike with scouts, if the fault is in an unused output | `tests/promises/test_unread_outputs.py`: a NaN, an error, a crash, and a model that changes when it is read |
| Elements of arrays, integers' extremes, infinities and -0 keep their bits, also where a supplier has two groups in a loop | A script, against arithmetic of its own: 12 runs of 30,000 steps through 34 kills, pauses and cuts. All were exact. |
| No echo is one supplier's response | Reading, and `tests/master/test_discretion.py` |
| Each release's data opens | `tests/releases` |
| Full disks, overrides, halts, policies, the audit log, proxies, S3, formats, and all times | Not here; the tests and benchmarks have them. |

### What it found

| Fault | How it showed | Mended by |
| --- | --- | --- |
| The chaos refused `production`, so that example had never met a fault in it. | Trying | The checker now knows `keep`, and tables with a row for each step. |
| Levelling handed over runs whose models were starting, and each new master began again. A 30 s start took 82 s. | Seed 170106 | Such a run keeps its master. |
| An echo was given if two suppliers lay on its wires, although the second acted only through signals with no model. It was then the first one's response and nothing else. | Reading, then a test | Counting the suppliers on the modelled ways too. Hard vehicles lost no speed. |
| A loop that an array of size 0 closed stalled for ever, with a traceback at each tick. | Reading a new division, which was never reached | An empty array closes no loop. |

This is left:

- **"Others go on" was broken in the first four records of `production`,** 10 times, each by a run whose 30 s model was starting. The
  rule allows 5 s, and was not loosened. Any fault of that run's master or hosts starts all its models again.

One more was mended afterwards. Scouts skipped unused outputs, so a loop's other real units could step past a NaN in one. If reading
that output changed the model, they got wrong inputs until the loop was rebuilt. No such row was saved. Since `f5f8758` scouts read
every output again, and `test_unread_outputs.py` requires that none disagrees with its unit. With `9d6154b`'s change to `scout.c`
put back, that assertion fails.

### Counts

Nine records from `c69487d` to `546d72f` had 186 faults, 556 finished runs and 6.8 million rows. These are of `63b9106`:

| Seed | Example and steps | Open runs | Faults | Runs finished | Rows compared | Recoveries (from snapshots) | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 170401 | `hard`, 3,000 | 10 | 53 | 23 | 0.7 million | 88 (2) | 47 |
| 170402 | `night`, 3,000, 5 replicas, no witness | 20 | 57 | 32 | 0.5 million | 220 (0) | 8 |
| 170403 | `production`, 2,000 | 6 | 35 | 27 | 0.2 million | 34 (2) | 5 |
| 170404 | `hard`, 1,500, 10 seats, no witness | 14 | 47 | 31 | 0.3 million | 47 (0) | 22 |
| 170405 | `costly`, 1,500 | 6 | 52 | 25 | 0.2 million | 154 (3) | 19 |
| 170406 | `demo`, 5,000, 5 seats | 6 | 53 | 10 | 0.3 million | 99 (4) | 10 |
| 170407 | `night`, 1,500, 6 brokers, on 12 cores | 400 | 16 | 626 | 1.5 million | 278 (6) | 212 |
| 170408 | `heavy`, 8,000 | 6 | 38 | 18 | 0.7 million | 37 (4) | 21 |
| 170409 | `demo`, 12,000, 5 replicas | 6 | 29 | 29 | 1.8 million | 72 (27) | 46 |
| All | | | 380 | 821 | 6.2 million | 1,029 (48) | 390 |

Each had 100 or 120 s of faults, and all but one had 4 cores. Only 170403 broke a rule, once, as above. The system simulator
passed 1,000 seeds from 17,100,000.

`80361f2` then changed how loops are tuned. Seeds 170501 to 170506 repeated the lines above, but for 170406 to 170408: 217 faults,
289 finished runs, 4.9 million rows, 310 recoveries (11 from snapshots) and 189 moves. Only `production` broke a rule, three times, as above.

### After the last two fixes

`f5f8758` let scouts read every output, and `910dcce` changed a rule of tuning. Another model, which had written none of the code,
made these records of `910dcce`. Each had 100 s of faults and 4 cores.

| Seed | Example and steps | Open runs | Faults | Runs finished | Rows compared | Recoveries (from snapshots) | Moves |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 170601 | `hard`, 3,000 | 10 | 15 | 39 | 0.9 million | 57 (3) | 12 |
| 170602 | `night`, 3,000, 5 replicas, no witness | 20 | 26 | 70 | 0.8 million | 100 (16) | 41 |
| 170603 | `production`, 2,000 | 6 | 35 | 29 | 0.3 million | 22 (2) | 28 |
| 170604 | `costly`, 1,500 | 6 | 19 | 35 | 0.4 million | 14 (0) | 24 |
| 170605 | `heavy`, 8,000 | 6 | 21 | 12 | 5.0 million | 116 (0) | 18 |
| 170606 | `hard`, 3,000 | 10 | 39 | 26 | 1.0 million | 203 (0) | 30 |
| 170607 | `production`, 2,000 | 6 | 35 | 26 | 0.4 million | 14 (0) | 20 |
| 170608 | `costly`, 1,500 | 6 | 30 | 15 | 0.3 million | 169 (1) | 1 |
| All | | | 220 | 252 | 9.1 million | 695 (22) | 174 |

The first five had the default 4 scenarios and 2 s between faults, which is milder than before. So the last three were added, with the
earlier `--gap 1 --scoutless 0.05` and 8 or 10 scenarios. No record had `--seats`, so that rule was not checked.

Only 170607 broke a rule: "others go on", four times, by three runs that had the 30 s model and no saved step yet. One was then cancelled.
The other two saved their first steps 31 s after the last fault, and finished.

## What counts as progress

| The rules about | Are broken if |
| --- | --- |
| Answers | `saved_step` falls, an ended run changes, a status contradicts itself or misnames a submitter, or a fetched row, manifest or digest is wrong. |
| Changes | A batch is seen in part or twice, a sound one is refused, a granted change is undone, a deleted run shows again, or a refused one takes effect. |
| Stalls | A step is shown without a majority. Or 10 s after a loss, its runs save steps or do not name it. |
| Progress | A run fails, or stands for 120 s after healing. Or 10 s after the last change, a sound run or broker stands for 5 s. `computed_step` counts as progress only while a restore awaits its audit, and `repeated_step` only once the last row is saved. |
| Recovery | A unit is rebuilt with no fault, a saved row is withheld, or a run finishes with no replay from step 0 since its last restore. |
| Scouts, seats and the queue | A run has scouts against its will, or one disagrees with its unit. A model exceeds `--seats`. A run starts 5 s before a like one that outranks it. |
| The end | 30 s after the last run, brokers' lists differ, or a host holds a unit or lacks a link. |
| Nodes | A broker's disk holds 95 bytes in a row from the first 64 KiB of an FMU, a file in it, or a snapshot, apart from its header and its writer's certificate. A host listens. A log has a traceback, or a node with a sound disk exits. |

One model of `production` takes 30 s to start. Only its own run may stand that much longer, and only once for each start:

- A start is due before row 0, for the second computation, for a copy that a fault has cost, and for the audit of a restore.
- The 30 s run in one piece from then, and end early if the run gets on. Only a stall or a fault in their first 5 s puts them off.
- Status does not show where a second copy or an audit is. So while one starts, any kill on its supplier's hosts counts as its loss. A drain never does, nor a host's silence of under 3 s or a worker's of under 55 s.
