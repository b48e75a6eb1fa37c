# The list of promises

Every promise of the design and the manual, with its latest result. Ids are stable: add rows, and never renumber or weaken one.
A promise is **broken** if any user can make it fail, whether or not a page admits the exception. Numbers are those of [the bugs](bugs).
The checks were made by testers (models) who wrote none of the code, unless a row says otherwise.

There are 210 promises. In 0.7.0, F7, F24, F27, R23, S4, S17 and T20 went with their mechanisms: overrides, `tune`, withheld rows and samples. F68 to F71, R37 to R48, S26 to S30, T28 to T30, U27 and U28 are new.
B1, G4, G10, F62, S6, S10, S11, T13, T18, U2, U21 and U23 were reworded for that design. Four of those promise less than before:
G10 (a cancelled run may first compute again), S10 (only pure images spare a replay), U2 (releases no longer work together) and U21 (files go at a prune).
Elsewhere, if the manual has added an exception, the row keeps its stronger words.

- **Latest result** names its check: [AL or AM](#at-al-and-am), whose check was [repeated in part at AN](#at-an), and otherwise [AJ or AK](#at-aj-and-ak), [AH](#at-ah) or [AG](#at-ag). "Held" means that no rule for it broke in the records. Most rules test only a part of a promise, so a row can have held, and still be broken by an open bug.
  "Reported broken" gives what the known issues say is left of other testers' finds. "Fixed" gives those that another tester ran again, and found fixed. A row of AH counts as fixed only what that check tried.
- **Open bugs** are those of [the known issues](../docs/known-issues.md) at AF, without those that later checks found fixed. "Limit" marks one that the manual calls a limit by design, which still counts against the row.
- **Earlier** has the older results. Those before AF are from before two copies gave every row. They show little about today's code, and bugs that they call open may be fixed.

| Evidence | Meaning |
| --- | --- |
| A to AN | The commit: A is `ecf05cf`, B is `bc8a82f`, C is `b45c2c2`, D is `3218cda`, E is `2b590b3`, F is `ccca5b5`, G is `0568a14`, H is from `63656bb` to `740d02f`, I is `ff12f18`, J is `fa5b708`, K is `86eff9d`, with scripts only, L is from `a9857f2` to `a72f22c`, M is `1596532`, N is `07ec8d4`, O is `dd07e3c` or `66920dc`, P is `040c837`, and Q is `efb38da`, whose fix of 728 was then taken out. R is `8e436efe`, and S is `9e641e6d`. T is `f43dcb98`. U is `1aebf62c`, or from seed 160012 `e5901e4f`, or from 160020 `6782ed9b`, which have the same source. V is `4bb1b436`, or from seed 170021 `e9d204f0` or a rig's commit just after it. W is `e4c7e904`, or a few commits before it, and X is `2bc46f03`, or from seed 170200 `743a7bdb`. Y is from `dc0234ca` to `361f1fe3`. Z is `7e8a7c8f`, or for seeds 1890020 to 1890029 `f5c604a1`, or for 189106 and 189107 a few commits later. AA is `a71f06b5`, AB is `3839e64d`, AC is `132002bb`, and AD is `5054a8ef`, with scripts only. AE is `eb08d4df`. AF is from `5977bb0a` to `a9271077`, AG is `c05d1a26`, and AH is `8eaf8e47`, or for directed checks a commit from `1ef9b802` on. AI is `695d32bd`, AJ is `f0505f44`, AK is `22edfaae`, AL is `6049a868`, AM is `267d7404`, and AN is `5d0af33e`. A row that names no later one was not checked again. |
| records | Every node is its own process. Concurrent clients write down each request and answer while nodes fail. A checker that shares no code with Convoy then judges the record, with rows from a plain FMPy loop. They are [listed below](#the-records). |
| chaos | `convoy fleet chaos`, the project's own checker. |
| directed | A short test of that promise alone, on a fleet. It ran once. |
| script N | A short script makes the fault of bug N on a fleet, through the commands. Each ran once. For a pass, only its last line was read, which does not always prove that its fault struck. |
| test N | In a broken row, bug N's test that is expected to fail does fail. In a row that held, that bug is fixed and its test passes. Some of these use a simulator, and no fleet. |
| shown at M | Another tester's script broke the promise on a fleet. Its fix, if it has one, came between M and N. |
| in part | The rest of the promise was not checked. |

From R on the independent checker is [the rig](../docs/testing.md#the-rig), which lacks the plans that were new at O. The scripts are no part of the project.

## The design

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| B1 | Step k counts as saved only once two copies of every unit have finished it alike, on the outputs of step k-1. | AM: held |  | AH: held. Fixed: 4226. AG: held. Reported then: 4226. Fixed: 4220, 4221. AF: held. Reported then: 4220, 4221, 4226. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); scripts 7 (A, B). No record broke it at R or S |
| B2 | Step k counts as saved only once a majority of the run's replicas has stored it. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); chaos (C, D, E). No record broke it at R or S |
| B3 | Saved steps survive any crash: of brokers, hosts, workers or clients, in any number and order. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); scripts 1 to 9 (A, B, C). A restore is no crash: see G1. No record broke it at R or S |
| B4 | Every finished run has the same bits as a run with no fault and the same inputs. | AM: held. Fixed: 4820. The limit of a faulty host that is up alone was not tried again | 4026 (limit) | AK: held. Fixed: 4661, 4662. The limit of a faulty host that is up alone was not tried again. AH: held. Fixed: 4225, 4320, 4400. **Broken** by a faulty host that is up alone, a limit. AG: held. Reported then: 4225, 4320. Fixed: 4220, 4221. AF: held. Reported then: 4220, 4221, 4225. AE: held. AB, AC: held. Up to Z: Broken: 741. Their tests: a lock on a file of the host. 12, 301 and 303 are fixed. Held in records (A to N) and scripts 12 to 22 (H). Namespaces fixed 241, 347, 590, by the project's own tests only. No record broke it at R or S |
| B5 | No unit ever advances on a stale or missing input, or on one from the wrong step. | AM: held |  | AH: held. AG: held. Fixed: 4220. AF: held. Reported then: 4220. AE: held. AB, AC: held. Up to Z: Broken: 24. Test 24: a scout that first differs after the probe. 464 is fixed. Held in records (A to N) and scripts 7 and 24 (B). Namespaces fixed 475, by the project's own tests only. No record broke it at R or S |
| B6 | While a supplier is unreachable, its runs pause and report `stalled`. They do so after 3 s, with its name in `waiting_for`. | AM: held | 4460 | AH: held. While rows were taken back, four runs briefly named their masters. AG: held. Just after a supplier died, two statuses named the master instead. AF: held. AE: held. AB, AC: held. At AA, 2032, since fixed, and 2202 broke it. Up to Z: Held. Records (A to N); chaos (C, D, E). No record broke it at R or S |
| B7 | A run is refused at submission or runs as asked; it is never degraded in silence. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. **Reported broken:** 2450 (fixed), 2451 (now a refusal). Up to Z: Held in part. Held in records (A to N), and scripts 19 and 21 (H). 711, 715, 717, 719 and 722 were shown at O, and are fixed. Namespaces fixed 461, 462, by the project's own tests only |
| B8 | No model binary reaches a broker's or a customer's machine. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held in part. AC: held in [the search](#the-search-for-leaks) and, for brokers' disks, in records. AB: held, for brokers' disks. Up to Z: Held in part. Records (A to N) and chaos (C, D, E): brokers' disks were searched, but not customers' or the wire. No record broke it at R or S |
| B9 | No state snapshot or other internal state reaches a broker's or a customer's machine. | AM: held in part | 2423 | AH: held in part. AG: held in part. AF: held in part. AE: held in part. AC: held in [the search](#the-search-for-leaks) and in records. Scouts' linear models (2423) bear no marks. AB: held, for brokers' disks. Up to Z: Held in part. As B8. Brokers do get [linear models](../docs/security.md) of scouted units |
| B10 | No connection is ever opened into a supplier's host, and no host listens. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Test 234. No host listened in records (B to F, J, L, M, N) or chaos (C, D, E, M, N); scripts 81 (A, K) and 234 (D) pass. No record broke it at R or S |
| B11 | A host that dies late in a run does not force the run to restart from zero. | AG: **broken by 4160.** Runs saved nothing while models that are not pure replayed | 4160 | AF: **broken by 4160.** Runs saved nothing while an open model replayed. AE: **broken by 113**. AB: **broken.** Three runs stood while a unit replayed. Up to Z: Broken: 113. Test 113: with seats, or if the second copy's host dies. In records `restores` (G), `flawed` (J) and `audits` (J, N), runs stood during an audit or a replay. Script 113 passes (H). In a record `open-loops` (Z), with six kills of two hosts in a minute on starved cores, loops stood for up to 53 s |
| B12 | Pipelining and batching of steps change no result. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N). No record broke it at R or S |
| B13 | Snapshots do not swamp a supplier's link. | not checked |  | AE: held in part. Up to Z: Held. Directed (G): at most 17.9 of the 20 Mbit/s allowed, as new bytes in a folder vault |
| B14 | One crowded host does not stay the straggler of every run that uses it. | not checked |  | Up to Z: Held. Directed (G): a host whose agent ran a tenth of the time lost its units in 6 s |

## Answers to clients

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| G1 | `saved_step` is never lower than in an earlier answer, from whichever broker. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. 251 is fixed: its tests pass (L). Records (A to N) and script 8 (H). No record broke it at R or S |
| G2 | A broker that cannot prove `saved_step` shows `null` and `stalled`, and `waiting_for` names the brokers that it lacks. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to I, L, M, N); script 117 (B). In two records at J a stalled run named nobody for a moment, which is fixed (469). No record broke it at R or S. In a halt, runs without a log named nobody (V), which is fixed (1200) |
| G3 | Every row of a partial result has the bits of a run with no fault. | AM: held. Fixed: 4820. The limit of a faulty host that is up alone was not tried again |  | AK: held. Fixed: 4661, 4662. The limit of a faulty host that is up alone was not tried again. AH: held. Fixed: 4226, 4320, 4400. **Broken** by a faulty host that is up alone, a limit. AG: held. Reported then: 4226, 4320. AF: held. Reported then: 4226. AE: **broken by 2809**. AB, AC: held. **Reported broken:** 2453, 2456. Up to Z: Broken: 20. Since 20's fix a model that does not repeat itself fails its run, but the manual admits its wrong saved rows. 464 is fixed. Held in records (A to N). Namespaces fixed 241, 475, by the project's own tests only. No record broke it at R or S |
| G4 | A result holds the rows up to any `saved_step` shown before. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. At AA, 2024 broke it. Up to Z: Held. As G1 |
| G5 | A run that was shown `finished`, `failed` or `cancelled` keeps that state and its `saved_step`. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. As G1 |
| G6 | A batch is stored whole or not at all, and at most once, however often its request is repeated. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); chaos (C, D, E). No record broke it at R or S |
| G7 | A refused request (submit, cancel, delete, setting) never takes effect, then or later. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); chaos (C, D, E). No record broke it at R or S |
| G8 | Once a change is granted, no broker denies it: a batch exists, a deleted run is gone, a cancelled run ends. | AM: held |  | AH: held. AG: held. AF: held. AE: **broken by 3140, 3141**. AB, AC: held. Up to Z: Held. As G1, and scripts 6 (H) |
| G9 | An unanswered change never takes effect after a later request about the same batch, key or setting was answered. | not checked | 2036 (limit) | AF: held, for one late request. AE: held. AB, AC: held. Up to Z: Held. Records `endings` (B) and `late` (G, M); directed (G), for the retention through paused brokers. An operator's request did not void a customer's at O, which is fixed: script 710 passes |
| G10 | A run that `cancel` shows as `stalled` ends when its brokers return; its saved rows stay. One with a single instance of a model first computes its steps again. | AM: held in part |  | AH: held in part. AG: held in part. The fix of 4223 was not checked. AF: held in part. Reported then: 4223. AE: **broken by 3140**. AB, AC: held. Up to Z: Held. Records (A to N); script 7 (A). No record broke it at R or S |
| G11 | No fault of a node, link, disk or vault fails a run. | AM: held. At AL also with full disks | 158, 2283 | AK: held. Fixed: 4661, 4662. AI: **broken** once, by a faulty host, with no wrong row. AH: held. Fixed: 4322. AG: held. Reported then: 4322. Fixed: 4224. The fix of 4222 was not checked. AF: held. Reported then: 4222, 4224. AE: **broken by 2809**. AB, AC: held. **Reported broken:** 2453, 2456. Up to Z: Broken: 158. Test 158: a licence that is refused for over 10 minutes. Held in records (A to N), and scripts 7, 107 and 108 (H). Two more failures at J are fixed (524, 529). Namespaces fixed 629, by the project's own tests only. No record broke it at R or S |
| G12 | Only the units on a lost host or worker are rebuilt; a broker's loss rebuilds none. | AM: held. Fixed: 4560, 4660 |  | AK: **broken by 4560,** with no wrong row. AH: not judged for a unit that fails or is outvoted. **Broken** once, by a takeover, with no wrong row. AG: **broken,** with no wrong row. A unit whose own step failed is listed as recovered. No sound unit was. AF: **broken,** with no wrong row. A model's error lists a sound unit as recovered. AE: held. AB, AC: held. At AA it broke, with the marks of 712. Up to Z: Broken: 712. Held in records (A to N) and scripts 111 and 112 (A, B, C). The manual admits two cases in which more is rebuilt. Test 712, and record `endings` (O): a takeover beside a lost host, in a run that will fail. Records `power` and `images-loops` (U) have that pattern too. Namespaces fixed 463, by the project's own tests only. No record broke it at R or S. An accepted loss rebuilt every unit in records `campaign-restores` (V) and `write-off` (W): 1201, which is fixed. Three write-offs (Y) rebuilt no sound unit. A pause now rebuilds its batch's units, as the manual says. Twice (Y, Z), a takeover listed as rebuilt a unit whose own step had already failed |
| G13 | The same `--key` gives the same batch back, or a refusal if scenarios or options differ. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. At AA, 2028 broke it. Up to Z: Held. Records (A to N). A key from before the upgrade is refused, with that reason (496). No record broke it at R or S |
| G14 | `last` is the asker's own newest batch, from whichever broker. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); scripts 6 and 58 (B). No record broke it at R or S |
| G15 | `delete` removes only ended runs, and a colleague's only with `--not-mine`. Pausing, resuming, cancelling or no longer keeping a colleague's needs that too. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); script 232 (C). No record broke it at R or S |
| G16 | `rerun` pins the same builds, and so gives the same bits. It pins their platforms too, and a difference fails it, naming signal and step. | AM: held in part | 274 | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Broken: 274. By that bug's fix, a rerun that gets other bits, after the update of a library that no probe saw, fails and says so. Held in records (A to N) and script 53 (L) |
| G17 | Retention deletes a batch only that many days after its last run ended, whatever any wall clocks say, and never once it is off. | AH: held in part. Fixed: 4246 |  | AG: held in part. Reported then: 4246. AF: held in part. AE: held. AA: held. Up to Z: Held. Records `clocks` (H, J, M, N) and script 4 (H). A slow clock on a machine with most brokers broke it in 0.5.0. [Running time](running-time.md) fixed that, by its script and `sim.operations` |
| G18 | Exit status 0 means success; 1 an unfinished run, a broken limit or no answer; 2 a refusal that changed nothing. `--json` prints one document. | not checked |  | AC: held in part. Directed: 2 and one JSON document for six refusals, 1 for a failed run and for no answer. Up to Z: Held in part. The exit statuses that scripts 6 and 29 to 34 ask for (A, B). `fleet chaos` ended in a traceback at A and B (283), which is fixed. A refused `broker replace` had added a broker at O, which is fixed (725) |
| G19 | A call raises only `Refused` or `Unavailable`, and ends: 20 s without an answer, or two minutes under `--wait`. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); directed (G): 21 s for six commands, and 121 s under `--wait`. NumPy's values raised `TypeError` at G, which is fixed (374, 389). So is a call that hung in a forked process at J (495) |
| G20 | `status` and `batches` name who submitted, cancelled and deleted. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. At AA, 2204 broke it. Up to Z: Held. Records (submitter); chaos (C, D, E) |
| G21 | A waiting run of a large batch starts exactly once, or never if it is cancelled first, through any fault that saved rows survive. An opened log that is missing is a loss. | AH: held in part | 2263 | AG: held in part. AF: held in part. AE: **broken by 2263**. AC: **broken**, with the marks of 2263: nine runs in three records started a model once more. One in each record was traced to a change of master. It has been narrowed since. AB: held, by `started_at` only. Up to Z: Held. Directed: [three large batches on fleets](late-admission.md#checked-on-fleets), through kills, emptied disks and restores, and new seeds of `sim.operations`. A missing log is in the project's own tests only. Records `campaign`, `campaign-power` and `campaign-restores` (V, X), in which each model noted its starts. So they did in `backlog` and `teams-campaign` (Z) |
| G22 | Waiting runs keep their builds and their room on disk, and are admitted by companies' shares. A paused batch starts no run. | AM: held in part | 2341 | AH: held in part. AG: held in part. AF: held in part. AE: **broken by 3140**. AC: held in part. AB: held, for pauses. At AA, 2202 and 2203 **broke** the rest; 2203 has a fix. Up to Z: Held in part. [directed](late-admission.md#checked-on-fleets): a removed build, a pause through the kill of all brokers, and another company's start. Room on disk and weights are in `tests/broker/admission` only. In the records of G21, no run that was shown as paused started before its batch was resumed |
| G23 | An overload of short runs is a queue, and no stall. A company or a person below its share of a host starts runs there at once. | not checked |  | AA: **broken** by 2200 and 2203, whose fixes were not checked. Up to Z: Held by its author's tests. `tests/master/test_starts_and_shares.py`, `tests/host/admission/test_reservations.py`, and [fleets with no fault](starts-and-shares.md). In one record `campaign` (V), on starved cores, 52 runs stood for over 5 s, most before row 0, and 9 did in another (X). Three that shared their cores with no other record had none |
| G23a | Seats, and the CPU and memory of busy hosts and brokers, go by shares. A pause frees the hosts and seats of runs under way, and changes no row. | AM: held in part | 1711 | AH: held in part. AG: held in part. AF: held in part. AE: **broken by 3140**. AC: held in part. AB: held, for pauses. Up to Z: Broken: 1711, for the CPU of long runs' scouts. [Directed](fair-shares.md#checked-with-faults): pauses with seats through brokers' kills, and a host's kill under two companies. `tests/host/admission/test_turns.py`, `tests/broker/test_inbox.py`, `tests/broker/admission`, `tests/master/test_seats.py`, and [fleets with no fault](fair-shares.md). Pauses held in records `shares` and `campaign` (Y), by statuses and hosts' audit logs. Directed: 3 runs got as much CPU as another company's 12, also with a broker dead, but [a new share missed them](bugs/1600-a-new-share-misses-runs-under-way.md). That is fixed, by its author's test only |
| G23b | Runs over their share slow down, but none is stopped. | not checked |  | AB: held, by "others go on" only. Up to Z: Held in part. Records `shares` and `pure` (Y), with shares of up to 4 to 1: "others go on" held for both companies |
| G24 | Of over 1,000 runs, or many short ones, hosts start only enough to stay busy. No run is left queued beside idle hosts. | not checked |  | AE: held in part. Up to Z: Held in part. Records `backlog` (Z), with a second company. Directed (Z): 1,500 loops with scouts went on at once after a paused host, a dead supplier and a pause. Meanwhile the same person's batch that needed no dead supplier ended in 7 s, and so did one of higher priority. Of 1,100 runs that sleep for 8 s, those under way grew from 46 to 155. Other fleets kept the cores busy, so idle CPU was not measured |
| G25 | A run's name means the asker's own newest run so named. Interrupting `--wait` leaves runs going. | not checked |  | AC: held. Directed: the newest run by name; SIGINT of `--wait` |
| G26 | A `Client` may be shared by threads and used after a fork. A `Result` stands for the rows that were saved when it was made. | not checked |  | AC: held. Directed: 8 threads, a fork, and a Result that kept its 730 rows |
| G27 | A batch may have 100,000 runs. A waiting run says what it waits for, and ends at once if cancelled. | not checked |  | AE: **broken by 3142**. AC: held. Directed: 100,000 runs; the last said why it waited, and was cancelled in 0.3 s; the batch was cancelled with a broker dead. AA: **broken** by 2203, whose fix was not checked |
| G28 | A broker answers only after proving that it has every granted change. Otherwise it gives only `broker list` and a `status` marked `stale`, with every run `stalled`. | AM: held | 760 | AG: held. AF: held. AE: held. AB, AC: held |

## Faults

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| F1 | Every stall but a halt ends by itself once its fault does, and then every run ends. | AM: held in part. At AL also with full disks | 201, 245, 352, 438, 2347, 2452 | AK: held in part. At AJ one slow run outlasted its record. AH: held. AG: held. AF: held. AE: held. AC: **broken** by 2600, whose fix was not checked. Every run ended in records. AB: held. **Reported broken:** 2451 (now a refusal), 2452, 2471 (now fixed). Up to Z: Broken: 201, 245, 352, 438. Their tests: stalls for ever, or until another run ends. 276, 302, 402, 542, 543 and 654 are fixed. Script 97 failed in 2 of 5 tries (H), which is 438. Every run ended in every record. Namespaces fixed 628, by the project's own tests only. No record broke it at R or S |
| F2 | With a minority of its brokers dead, paused or cut off, a run goes on under another master within seconds. | AM: held in part | 117, 118, 206 | AH: held. AG: held. AF: held. AE: **broken by 3142, 3143**. AB, AC: held. Up to Z: Broken: 117, 118, 206, 239. Script 239 fails (C): a pause beside a dead broker. Script 117 fails (B, K, and at `a180e18`): two rebooted brokers beside a dead one. Tests 118 (C), a takeover beside a stalled disk, and 206 (D), no broker with room. Held in records (A to N), and scripts 152 and 206 (C). No record broke it at R or S |
| F3 | With a majority out, a run stalls, shows no step, and names those brokers. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); chaos (C, D, E). No record broke it at R or S |
| F4 | After all brokers lose power and return, runs go on with nothing lost. | AM: held | 117 | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records `power` (C, J, M, N); script 85 (A). With only two of three back, runs wait: script 117 fails (B, K). No record broke it at R or S |
| F5 | A broker that returns with an empty, old or damaged disk is refilled, and gives no wrong answer meanwhile. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. 761 is fixed but for a stall: directed. Held in records `wipes` (G, J, M), `five` (H, J, M) and `members` (H, J, L, M, N). 402 and 643 are fixed, and so is 653, by the project's own tests only |
| F6 | If a majority returns with empty or old disks and anything shows a loss, the brokers halt rather than answer wrongly. | AG: held in part |  | AF: held in part. AE: held. AC: held. Record `two-disks`. Up to Z: Held. 251 is fixed: its tests pass (L). Records `two-disks` (G to J, L, M, N) and scripts 8 and 85 (H). No record broke it at R or S |
| F8 | A broker whose disk is full, fails or hangs passes for dead, and catches up by itself afterwards. | AL: held in part, directed: full disks |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AC: held in part. AB: held, for failing disks. Up to Z: Held. Records `full` (G, J, M) and `io` (G, J, M, N) |
| F9 | `delete` works on full disks, also on the runs that they stalled; a batch that would not fit is refused. | not checked |  | AE: held. Up to Z: Held. Records `full` (G, J, M), by the checker's rules; directed (G), for `delete` on full disks |
| F10 | If only the master is cut off from a supplier, its runs name that supplier and have another master within 10 s. | not checked |  | AE: **broken by 3143**. AB: held, by "others go on" only. `waiting_for` [names the master](strict-checks.md#promises). Up to Z: Held in part. Directed (G): another master after 5.2 to 7.4 s. `waiting_for` names the master, and not the supplier |
| F11 | One-way and partial cuts cost time only. | AM: held in part | 3442 | AH: held in part. AG: held in part. AF: held in part. AE: **broken by 3140, 3141**. AB, AC: held. Up to Z: Held. Records `links` and `seats-links` (G, J, M, N) |
| F12 | When a worker dies, or a host restarts or is silent for 4 s, its units are rebuilt, and a host that wakes cannot disturb them. | AM: held | 2454 | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. 567 and 651 are fixed by [the record of seats](seats.md#one-record), by the project's own tests only. Held in records (A to N). At G an agent that froze in a dial lost four units, which is fixed (429). With seats, a rebuild on an emptied host [can wait 15 s](#what-the-checks-found) (L). That was 567 |
| F13 | A stopped worker or a hung model is rebuilt after `hang_timeout_s`; only a second hang in that step fails the run. | not checked |  | AC: held. Directed: a stopped worker was rebuilt with the right rows; a second hang failed the run. Up to Z: Held. Directed (G): a second hang fails the run. A worker that was stopped between calls took 70 s at G, which is fixed (423) |
| F14 | While one supplier, host or run is in trouble, other runs go on, and new ones are accepted. | AM: **broken** on starved cores, by replays and votes. Fixed: 4664 | 118, 901, 2345, 2530, 4160 | AK: **broken** by slow starts on two cores, and at AJ by 4664. AH: held in these short runs. AG: **broken by 4160.** Runs saved nothing while models that are not pure replayed. AF: **broken by 4160.** Runs saved nothing while an open model replayed. AE: **broken by 3142**. AC: **broken** by 2345, in record `site-night`. In `slow`, a run stood while its own slow model started. AB: held in records. At AA, scripts **broke** it by 2202 and 2203; 2203 has a fix. Up to Z: Broken: 118. Their tests. 111, 526, 530, 601 and 654 are fixed. In records `slow` (H, J, L, M, N) runs stood while their own slow model started, and the others went on. For nine other records at J and from L to N, see [below](#what-the-checks-found). 727 was shown at O, and is fixed. Namespaces fixed 476, by the project's own tests only. One start stalled for a moment at S: 901 |
| F15 | A model that cannot be instantiated or replayed for a while, as with a busy licence server, stalls its run with the reason and does not fail it. | AH: held in part | 158 | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Broken: 158. Test 158. Held in records `seats` and `slow`, and script 107 (H) |
| F16 | A model that is slow to start runs, and faults during its start cost time only. | not checked |  | AC: held. Directed: host and master killed in a 10 s start; record `slow`. Up to Z: Held. Records `slow` (B, J, L, M, N); scripts 111 (A, C) |
| F17 | A vault that is down, emptied or damaged costs a longer replay only. | AM: held. At AL also with a full vault |  | AK: held. AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records, with folder vaults; directed (G), with an S3 mock that is down, hangs, damages and is emptied |
| F18 | Brokers can be added, removed and replaced under load and faults, with nothing lost. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held. Records `members` (B, F, J, L, M, N), and scripts 1, 2, 84 (B) and 153 (C). 646 is fixed, and so are 652 and 653, by the project's own tests only. No record broke it at R or S |
| F19 | A broker that gets SIGTERM hands its runs over, and no unit is rebuilt. | AH: held |  | AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A, B) |
| F20 | A drained host's units move with no change of result, and it takes no new ones. | AH: held |  | AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held in part. A stall beyond a lowered `seats` was shown at M, and is fixed: script 647 passes (N). Held in records (A to N). Namespaces fixed 629, by the project's own tests only |
| F21 | A changed round trip costs time only: no promise depends on clocks or timing. | AH: held | 158 | AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records, for round trips; records `clocks` (H, M, N); scripts 4 and 74 (H) |
| F22 | No node with a sound disk exits or logs an internal error, and no host keeps a unit after the last run. | AM: held. At AL, hosts with full disks logged tracebacks (4800) | 4800 | AK: held. AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N); chaos (C, D, E); scripts 5, 89 and 100 (A, B). No record broke it at R or S |
| F23 | A damaged record is never shown, and is repaired from a peer; damaged model files are unpacked again. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held. Records (A, B) |
| F25 | A backup restored to a minority loses nothing, and restoring data undoes no revocation. | AG: held in part |  | AF: held in part. AE: held in part. Up to Z: Held. 760 and 761 are fixed: [directed](late-admission.md#checked-on-fleets). Held in the records of F5, and scripts 8 and 74 (H). 652 and 653 are fixed, by the project's own tests only |
| F26 | A run keeps its build and platform, also when the supplier replaces the file and hosts are emptied. | AH: held in part | 279, 352 | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Broken: 279, 352. By their fixes, once no host has a run's platform, it gets another if it has not begun, and so does its second computation if it has all its rows. Otherwise a run kept its build and platform in records (A to N). A check as root could take the vault from the agents (O), which is fixed (713) |
| F40 | With three or more sites, none holds a majority of any log, and repair gives none a majority until an operator retires a lost one. With two, each holds a replica. | not checked |  | AE: held. AC: held by its effects only. Record `site-night`. Up to Z: Held. `sim.sites`, and `tests/broker/upkeep/test_sites.py`, by the code's author. Records `site-night` (R) and `sites` (S), for three sites and by its effects only |
| F41 | With any one of three sites gone, every result is readable, submissions work, and runs save again within 10 s. | not checked |  | AE: held. AC: held. Record `site-night` (two sites lost in turn). Up to Z: Held. `sim.sites` and [`bench sites`](sites.md), by the code's author. Record `site-night` (R): each site was lost in turn with its disks, 107 results were read meanwhile, and runs saved again 2.3 s after the kill at worst. Directed, with resting links and seats: each of three sites of 12 brokers was lost with its disks, runs saved again in 1 s, and 23 of 23 had the reference's rows. Records `teams` (Z), with 24 brokers: 4.5 s at worst |
| F42 | The cluster survives every loss that `broker list` says it does, also while logs move. | not checked |  | AC: held in part. Directed: three machines, no sites or moving logs. Up to Z: Held in part. `sim.sites`, for sites; an independent test found [941](bugs/941-a-leaving-site-was-not-judged.md), now fixed |
| F43 | A large cluster takes a log's replicas from one team, and F40 and F41 hold all the same. | not checked |  | AE: held. Up to Z: Held. Records `teams` and `teams-campaign` (Z), with 24 brokers in three sites. 20 seeds of `sim.sites` with its sizes raised to 24 brokers, drawn from (8, 8, 8) to (20, 2, 2) |
| F60 | A contained model that hangs, crashes or exits neither holds up nor ends another copy of its driver. A driver's own loss costs only the rebuilding of its copies. | not checked |  | AC: held. Directed: a hang, a crash and an exit beside four sound runs, none rebuilt; record `drivers`. Up to Z: Held. `tests/host/workers/test_driver.py`, by the project's own tests only. A tester killed drivers on a fleet, and the rows were exact. Records `drivers`, `stopped-drivers` and `runners` (V): no run failed, and 13 runners' deaths cost 4 rebuilt units |
| F61 | With a majority of the directory out, no change is taken and no result or verdict is given. | AG: held in part |  | AF: held in part. AC: held. Directed: two of three paused: results, report, submit and batches gave nothing |
| F62 | A broker in doubt answers only `broker list` and `vouch`. Stores of two foundings are never merged. | not checked | 760 |  |
| F63 | A master's internal error costs only its run, which fails after three with no rows between, or ten. | not checked |  |  |
| F64 | A stopped worker's run is `stalled` within about 7 s, and a hung model's says what it waits for after 8 s. | not checked |  | AC: held in part. Directed: stalled after 3.6 s with the reason. `held_up` came after 8 s, but for a lack of CPU before the hang |
| F65 | A recovery gets its place at once, within memory and seats. After 20 s of refusals its run frees all places, so nothing deadlocks. | not checked |  | AE: held in part |
| F66 | A lost machine's logs are copied to others after 5 minutes, as far as machines and the rule of sites allow. | not checked |  | AC: held. Directed: 325 s after one of four brokers died, a second was killed, and 24 results were right |
| F67 | Another broker's store, another format, files of two times, and a newcomer with other founders are refused. | not checked |  | AC: held in part. Directed: another broker's store |
| F68 | A halt for lost data ends by itself once the real disks are back. | AG: held |  | AF: held. |
| F69 | `broker recover` founds a new cluster with every result and saved row that its sources hold. Deletions and cancellations hold, and unfinished runs go on to the same bits. | AM: held in part, directed |  | AJ: held in part, directed. AG: held in part. Fixed: 4242, 4245. AF: held in part. Reported then: 4242, 4245. |
| F70 | After `broker give-up`, a run that lost its majority keeps its rows, and goes on from them as a new run. | AM: held, directed |  | AJ: held, directed. not checked. Fixed: 4243. AF: Reported then: 4243. |
| F71 | A backup that is started on another machine or in another folder does nothing. | not checked |  |  |

## What a run means

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| R1 | Rows are those of the plain loop in scenarios.md, with `delay_steps` and `sample_steps`, and values keep their FMI type. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. **Reported broken:** 2450 (fixed). Up to Z: Held. 961 is fixed, and 481, 488, 625, 700, 821, 960 and the rest of 487 are now refusals, by the project's own tests only. Held in records (A to N). More was shown at M, in how a model's libraries, folders and programs are set up. Namespaces fixed 343, 626, 701, by the project's own tests only. No record broke it at R or S. 821 then held in a directed test, as root and as an ordinary user, which found 1283 |
| R2 | With a `resolution`, an input gets `rint(x / r) * r + 0.0`, with or without scouts and faults; results stay unrounded. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records `endings` (B, M, N). No record broke it at R or S |
| R3 | `factor`, `offset`, `convert`, `map`, constants and `keep` give the documented values, also in a replay. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held. Directed (G), through a replay; scripts 47 to 49 (A, B) |
| R4 | A table's column feeds its value at k * step; a shared table gives the same bits, through faults and deletions of other runs. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Broken: the rest of 1662 and of 1930. 804 and the rest of 294 are now refused, also in a directed test of 50 tables and 92 variants. So, since then, are a row of sums with no label, and times that follow their values. 147, 213, 375, 508 and 716 are closed by R20. Held in records `tables` (B, C, H, J, M, N) and scripts 36 to 45 (A, B, C). 507, 580, 642, 648 to 650 and 680 to 682 are fixed since M. So are 711, 717 and 718, which were shown at O. No record broke it at R or S. Another 25 tables and 123 variants found 1660 and 1662, which are fixed. 1,251 generated files against 0.5.0 and 89 variants found 1930, which is fixed but for adjoining tables of one length whose second times are headed like a quantity. A summary under just three samples can still be fed too (1662) |
| R5 | A stop ends the run at the first row that breaks it, whatever fails on the way; the run is `finished`, with `stopped_by`. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (B, M, N); scripts 27 and 35 (A). No record broke it at R or S |
| R6 | With `may_end`, the step in which the model asks to end is the last, whatever fails; nothing after it counts. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (B, M, N). No record broke it at R or S |
| R7 | A model's error, NaN, or repeated crash fails that run alone, at the same step every time, naming unit and step. | AM: held | 201, 438 | AH: held. AG: held. AF: held. AE: held. AC: **broken** by 2060, since fixed: an unlisted call in step 500 failed 6 of 6 runs at step 2. Held in records. AB: held. Up to Z: Broken: 201, 438. Their tests: a run that can never pass stalls, and does not fail. 276 and 532 are fixed. Held in records (B, G, H, J, M, N), and script 28 (H). No record broke it at R or S |
| R8 | A model that starts with difficulty gets the same start every time: a passing trouble changes no result. | not checked |  | AE: held. Up to Z: Held. Script 21 (B). A passing crash in step 1 changed a start at J, which is fixed (529) |
| R9 | Units that share a process or a host do not see each other's globals or files. | not checked | 4026 (limit) | AC: held in part. Directed: two units with one global. Up to Z: Held in part. Scripts 13, 16 and 17 pass (A, B). Namespaces fixed 241, 590, by the project's own tests only |
| R10 | A model that does not repeat itself is refused, or fails its run; it never gives a finished run with other bits. | not checked |  | AE: held. AC: held. Directed: a random step 500 failed the run, and results ended at 499. Up to Z: Held in part. Scripts 18 to 20 (A, B). Under 20 faults, all 112 runs whose last two rows were random failed, and all 224 sound ones finished (B). A model that took its seed from the clock was shown at M to finish, which is fixed (661, 702). Those entries admit that a seed from the date, or from clocks that differ, could still pass, which was not tried. A seed that was drawn after a host's death was shown at O to finish, which is fixed (714) |
| R11 | A manifest tells the truth about rows, `partial`, `stopped_by` and builds; its digest is the same whatever failed. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (A to N). No record broke it at R or S |
| R12 | Without `--partial` an unfinished run is refused; a file is written whole or not at all, with the same values in each format. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held in part. Records (A to N); scripts 11, 59 and 60 (A, B). The formats were not compared |
| R13 | Checks and figures are exact over every row, whichever broker answers and whatever failed. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held in part. 136 is closed by R20, and only its author has tested that. Held in records (B, C, M, N) and script 29 (A). No record broke it at R or S |
| R14 | `passed` is given only to a finished run whose every check passed; `report` and `--wait` exit with 1 otherwise. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held in part. As R13. Held in records (B, C, M, N) and script 6 (B) |
| R15 | `report --checks` judges the saved rows as exactly, and notes are only a cache: lost or stale ones change no verdict. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records (B, C, M, N); script 30 (B). No record broke it at R or S |
| R16 | `compare` says `identical` only for equal bits, and `--exit-code` follows the tolerances. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held. Scripts 31 to 34 (A, K). An empty id passed for `last` at J, which is fixed (501) |
| R17 | What a host or the brokers cannot run as written (limits, units, wiring) is refused, and `check` refuses what `submit` does. | not checked |  | AC: held in part. Directed: `check` and `submit` refused the same six scenarios. Up to Z: Held in part. Script 114 (H), and script 50 (A, B) |
| R18 | Every export, manifest and comparison of a run that has not finished says so. | AG: held in part |  | AF: held in part. AC: held in part. Directed: a failed run's CSV, manifest and comparison. Up to Z: Held in part. Its author's tests, in `tests/client`. Records (R, S), for the manifests of tables in Python only |
| R19 | A unit's count of warnings, and their first step, are those of an undisturbed run and of `convoy reference`. Their text stays with its owner. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AC: held in records. Directed: the expected 428 warnings from step 7, through a kill and a restore from an image. AB: held. At AA, 2025 and probably 2037 broke it. Up to Z: Held in part. Directed (Z): through three kills of hosts and one of its master, a loop counted 4,186 warnings from step 700, as the reference did. Their text is in its author's `test_warning_count.py` and `test_unsound_models_fleet.py` only |
| R20 | No column's, case's or constant's unit, and no named code, is guessed: it is stated, or refused with the line to add. | not checked |  | AC: held in part. Directed: a constant without a unit. Up to Z: Held in part. `tests/scenario/read`, and [a comparison with 0.5.0](stated-inputs.md), both by its author. A tester then found and fixed 800 to 803 and 805 |
| R21 | Units' own steps, delays of 0, means, widening, events and periodic input clocks give the rows of scenarios.md, with scouts, faults, stops and reruns. Of units that fail in one step, the first to step is named. | AM: held in part |  | AE: held in part. Up to Z: Held. [its author's tests, and a tester's own loop](ways-of-coupling.md#how-it-was-checked). Records `coupling`, `images`, `images-loops` and `sites` (S), without widening or clocks |
| R22 | A sample's values have the stated distributions, are the same for the same seed, and are stored with each run. | not checked |  | AC: held in part. Directed: 64 Sobol draws of a normal, twice the same, with the right mean and sd. Up to Z: Held by its author's tests. `tests/scenario/read/test_sampling.py`; `bench campaign` compares rows with those of the reported values |
| R24 | Two units of measure that differ need `convert` or a `factor`, or are refused. Except if one end declares none. | not checked |  | AC: held in part. Directed: mV to V is refused |
| R25 | A parameter outside its range is refused, and a connected one fails the run. Code wins over a sweep, a sweep over its vehicle, an element over its array. | not checked |  | AC: held in part. Directed: a parameter refused; a connected one failed at the right step |
| R26 | A sweep runs every case at every grid point. An empty cell keeps the vehicle's value, and names stay when cases are added. | not checked | 3169 | AC: held in part. Directed: a grid of three |
| R27 | A sheet that could be read in two ways is refused, with the line and the remedy. | not checked |  |  |
| R28 | An MDF channel has its own unit, conversion and times. Gaps are bridged up to `max_gap`. Without `extend`, a column must start by 0, and a linear one must last. | not checked |  |  |
| R29 | SSP import keeps wiring, units, bindings' order and steps, lists what it leaves out, and refuses what is ambiguous or leads out of the package. Its FMUs are never run or uploaded. | not checked | 2071 |  |
| R30 | `--from` and `--to` include both ends, and `--every N` takes the steps that N divides. CSV keeps every bit, and holds no text that a spreadsheet would run. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held |
| R31 | An export replaces no other run's file unless it is like-named, and marks a file that it could not renew `.stale`. One table of mixed types, shapes, units or items is refused. | not checked |  | AC: held in part. Directed: a foreign file was not replaced |
| R32 | `convoy reference` gives the cluster's bits and digest on the same platform. A crash or hang fails only its own scenario. | AM: held in part, directed. At AL also at 180,000 steps | 1950 | AJ: held in part, directed. AG: held in part. AF: held in part. AE: held in part. AB: held, for the bits of six runs |
| R33 | A model uses its own symbols. If a name could be the host's, it is refused or its run fails. | not checked |  | AC: held in part. Directed: a model's own `error()` |
| R34 | A step that a model's fixed step or clocks forbid is refused, unless `any_step`. Events, early returns and Pending are served. Text beyond `text_bytes` fails the run. | not checked |  | AC: held in part. Directed: a fixed internal step |
| R35 | A model that calls an unlisted address or socket file is not offered, or fails its run. Except with `network = "own"` or `"host"`. | not checked | 4025 (limit) | AC: held in part. Directed: the run failed, and the server was not reached. It named the wrong step (2060, since fixed) |
| R36 | When an instance ends, its folder is deleted and its programs are killed. | not checked | 3491 | AC: held. Directed: a `setsid` program and its file were gone |
| R37 | A contained model's clocks show its run's date plus simulated time, so no fault changes a row, and `reference --date` gives the same bits. | AJ: held in part, directed | 4000 | AG: held in part. AF: held in part. |
| R38 | A unit that Convoy's solver integrates is a unit like any other: its bits are the same through faults, and in `convoy reference`. | AM: held in part. At AL also at 180,000 steps |  | AK: held in part. AG: held in part. Fixed: 4224. AF: held in part. Reported then: 4224. |
| R39 | The solver keeps each substep's estimated error within the tolerance, or fails the run with the reason. | not checked |  |  |
| R40 | A held column's times lie on the run's steps, or the table says how to round them. No time is mended. | not checked |  |  |
| R41 | A verdict names its judge, a rerun uses its stored plan, and a run says if its build was not current. | not checked |  |  |
| R42 | With `[coupling]`, only Float64 inputs in a loop across suppliers, with no resolution and no sum, get a band. Each lies within it, and every other input is exact. | AM: held |  |  |
| R43 | A coupled run has the bits of `convoy reference`, through any fault. Statuses, reports and manifests say that it is not exact. | AM: held. At AL also at 180,000 steps. Only manifests were read for the second part |  | AK: held. Only manifests were read for the second part. |
| R44 | A branch has the bits, warnings, verdicts and end of the same scenario from step 0, with its parent's date. That holds whether its parent runs, ends, fails, or is paused, archived or deleted. | AM: held |  | AK: held. Fixed: 4661. |
| R45 | A branch that differs from its parent before `at` is refused, naming the first difference. | AM: held in part, directed |  | AJ: held in part, directed. |
| R46 | Runs of a batch that share their first steps keep their bits, also if the run that computes those is cancelled, deleted or fails. | AM: held |  | AK: held. Directed at AJ. |
| R47 | A sum adds its terms as doubles from the left, each after its own conversion. | AM: held |  |  |
| R48 | A customer's own FMU is a unit like any other. Its runs stall while it is away, and go on from the copy that was kept, whatever became of the file. | AM: held, directed |  | AJ: held, directed. |

## Scouts, snapshots and seats

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| S1 | Scouts change no bit, and a scout that dies, hangs or gives NaN never fails or stops a run. | AM: held | 118 | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Broken: 118. Test 118: a fork that is kept waiting holds up real steps. No bit changed in records, in scripts 15 and 94 (A, B), or in [unseen vehicles](last-bits-foretold.md#checked) |
| S2 | With `--no-scouts`, or without the owner's leave, no model code sees a guess. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held in part. Records and chaos (C, D, E), by status only |
| S3 | A scout can change nothing outside its own memory. | not checked |  | AC: held in part. Directed: a shared log had exactly the lines of the two real computations. Up to Z: Held in part. Script 15 (B), for signals only |
| S5 | A snapshot that restores wrongly never yields a served row, a verdict or an end that differs from a run with no fault. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held. Scripts 7 (A, B); records `flawed` (G, J, L, M, N) |
| S6 | A model's own saved state is used only with `exact_state`. Snapshots are deleted when the run ends. The newest two of each line are kept until then, and orphans for three days. | AH: held in part |  | AG: held in part. AF: held in part. AE: held in part. AA: held, with few restores of saved states. Up to Z: Broken: 1890. Records (A to N): no restore without `exact_state`. A cancel during a pause left snapshots, which is fixed (1710). Directed (Z): none stayed then, also with all brokers killed meanwhile, but all did if no host of the supplier was up |
| S7 | A model never has more instances than its `seats`, `instances` or `host_seats`, across all hosts and through faults. | AH: held | 109 | AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Broken: 109. Test 109: a host that is cut off. Held in records `seats` (B, D, H, J, L, M, N), chaos (G, J, L, M, N) and script 109 (H). No record broke it at R or S |
| S8 | A run that waits for seats is `queued`, holds up no other, and starts once they are free; nothing deadlocks. | AH: held in part |  | AG: held in part. AF: held in part. AE: **broken by 3142**. AC: **broken** by 2600, whose fix was not checked. Held in record `seats`. AB: held. Up to Z: Held. 525, 420, 422, 424, 527, 528, 533 and 654 are fixed. Held in records `seats` (H, J, L, M, N) and script 110 (H) |
| S9 | Places go by priority and then by time of submission. The manual now orders admission, seats, CPU and memory thus: the company that has had least for its share, priority within it (not CPU), the person who has had least, the older batch. | not checked | 1711 | AC: **broken** for seats by 2600, whose fix was not checked. Shares were not measured. AA: **broken** by 2200 and 2201, whose fixes were not checked. Up to Z: Held. As S8 and F12. Held in chaos (C, D, E, J, L, M, N) |
| S10 | A contained unit has images with no setting. One that is restored from an image gives the rows of an undisturbed one, and if it is pure its run saves on with no replay from step 0. | AN: **broken by 4801,** with no wrong row | 4801 | AG: held in part. AF: held in part. AE: held in part. AC: held. Directed: a pure image after a kill, and restores in two other tests. AB: held, for rows. Only a pure image now saves on with no replay. Up to Z: Held in part. `tests/fmi/runner`, and [separate machines](figures/power-loss-and-images.md), both by its author. Records `images` and `images-loops` (R, S): the rows were exact after 19 restores of models with state in globals, the heap and libc. They do not judge whether a replay followed. A tester's 53 small models, on fleets that lost hosts with their disks, with scouts and without, as root and as an ordinary user, found 1260 to 1265, which are fixed. Three models with megabytes of state kept 0.5.0's rows through kills and drains, with deltas and damaged objects |
| S11 | A restored image came of the run's saved inputs. A copy that restores wrongly is outvoted, and that build gets no more snapshots. | not checked |  | AE: held in part. AC: held in part. Directed: three clocks did not go back over a restore. Up to Z: Held by its author's tests. `tests/fmi/runner/test_continuity.py`, `tests/master/test_images.py`. A tester's models read seven clocks across restores, and none went back. A real difference was named as promised |
| S12 | Moves and lost second copies of a contained unit begin at an image, and the two computations share no ancestor. | AN: **broken by 4801,** with no wrong row | 4801 | AE: held in part. AC: held in part. Directed: a pure unit's move began at an image. An impure one's began at step 0 (as 113). Ancestry was not checked. Up to Z: Held by its author's tests. `tests/master/test_images.py`, and an invariant of `tests/sim/system`. On a tester's fleet, all six moves began at an image. Records `deltas` (V, W) had exact rows, but do not judge where a copy began |
| S13 | A large snapshot is sent as its changed words, in a bounded chain, and a damaged link costs only the steps after it. | not checked |  | Up to Z: Held in part. `tests/vault/test_deltas.py`. Records `deltas` (V, W): with 12 MB of state and damaged or missing links, all rows were exact. The cost was not judged |
| S14 | A run owns its seats through any failure, until it ends, is paused, or has been stalled for 60 s while others wait. | not checked |  | AC: held. Directed: the seat was kept 71 s through a cut and a takeover, and freed by a pause with all brokers killed. What came next was 2600. Up to Z: Held; 1282 by its author's tests. Directed: through 38 kills and cuts of brokers and hosts, lock files showed at most 3 instances for 3 seats, all seats were free afterwards, and 24 runs had the reference's rows. "Is paused" was added with G23a: it is the customer's own wish |
| S15 | An idle link is nearly silent, and no run learns later of a failure for that. One port serves all brokers of a machine. | not checked |  | AE: held in part. Up to Z: Held in part. Directed, for faults and the port: with 12 brokers and 32 s of quiet before each of nine kills and cuts, runs went on within 0.1 s of the time that they took before links rested, or sooner. Three brokers shared a port while one was paused and one killed. No inspecting proxy was tried. Records `resting` (V), with 12 brokers. Since Z, links to the directory's members rest too, and a request [may wait 0.8 s](many-brokers.md#cost) for a silent master. Records `teams` (Z) |
| S16 | In a runner, an inode number follows its file, a model finds the files that it would find outside one, and the objects that it makes at its start lie in the same order. | not checked |  | Up to Z: Held. `tests/fmi/runner`, and [97 public FMUs](runner.md#making-it-the-default), by its author. A tester's cases for 883 and 885 held, but a listing (1260) and `access` (1261) differed; both are fixed |
| S18 | An earlier run's rows change no bit, and reach only the scouts of suppliers that had those inputs in it. With `--cold` none is used, and it may be deleted meanwhile. | not checked | 2423 | AC: held in part. Directed: 8,931 steps reused, none with `--cold` or another parameter; rows exact. Up to Z: Held. 1321 is fixed: `tests/master/test_precedents.py`. [About 65 runs on fleets](last-nights-rows.md#checked), after earlier ones of other shapes, had the reference's rows. Records `nights` (V, W): the same names came again, unchanged, changed late and changed wholly, and the earlier batch was deleted meanwhile |
| S19 | A Windows model keeps every bit through a host's death, with scouts too. No two of its instances share a file, a registry or a named object. | not checked |  | Up to Z: Held. `tests/host/test_windows_models.py`. A tester ran four loops with public FMUs through kills, and 60 instances, [on a fleet](checking-reach.md) |
| S20 | An output that its owner does not publish may differ from run to run. | not checked |  | AC: held. Directed: an unpublished random output. Up to Z: Held by its author's tests. `tests/host/models/test_why_not_on_offer_fleet.py` |
| S21 | Where addresses or unset memory give a model other rows than the reference's, its run or `convoy reference` says that it does not repeat itself. | not checked |  | AE: held in part. Up to Z: Broken: 1931. `tests/host/snapshots/test_images_fleet.py`. [What remains](bugs/1644-addresses-repeat-in-runners.md). A tester broke it with a neighbour's leftovers (1931). Those of steps on the stack are fixed; those on the heap, and of instantiation, are not. Of 21 other runs through four kills, 18 had the reference's rows, and it refused the 3 that read unset memory. It raised no false alarm on 92 public FMUs and 24 sound models |
| S22 | `images = false` keeps a model's memory and files out of the vault. No image holds an `AWS_` variable. | not checked |  | AC: held in part. [The search](#the-search-for-leaks): no value of the environment was in the vault. `images = false` restored from the model's own state. **Reported broken:** 2455 (fixed) |
| S23 | A replaced or removed build stays on offer while a run uses it and for `keep_replaced_s`, with the limits that it had. A refused file leaves the previous build in use. | not checked |  | AC: held in part. Directed: a damaged file left the old build; a replaced one could be rerun |
| S24 | `models`, `check` and `host check` say why a model has no scouts. | not checked | 115 | AC: held. Directed: a model with a thread, in all three commands |
| S25 | Snapshots take at most 2% of a group's time, and all uploads keep within `upload_share`. Scouts keep within `scout_cores`. | not checked |  | AE: held in part |
| S26 | If one copy computes wrongly, a third decides and the run goes on. No such row is saved. | AM: held while a sound host was up. Fixed: 4820 |  | AK: held while a sound host was up. Fixed: 4661, 4662. AI: **broken** once: the run failed, with no wrong row. AH: held while a sound host was up. Fixed: 4226, 4320, 4322. AG: held in part. Reported then: 4226, 4320, 4322. Fixed: 4221. The fix of 4222 was not checked. AF: held in part. Reported then: 4221, 4222, 4226. |
| S27 | Rows that only one copy has given are drafts. They survive any crash, but are neither counted nor served. | AG: held in part. The fix of 4223 was not checked |  | AF: held in part. Reported then: 4223. |
| S28 | A run finishes only once two copies of different lineage have given every row, on two hosts if its supplier has them. | AH: **broken** while the other hosts are down, a limit. The run's status says so. Fixed: 4320 |  | AG: held in part. Reported then: 4320. Fixed: 4221. AF: held in part. Reported then: 4221. |
| S29 | A branch goes on from the latest pure state that was kept before `at`. Otherwise its units replay, and status says so. | AM: held. Fixed: 4560, 4664 |  | AK: **broken by 4560**. |
| S30 | A kept state serves only its own company, and goes after `kept_days` or beyond `kept_bytes`. | not checked |  |  |

## Who sees and may do what

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| T1 | A customer sees and changes only its own company's runs, through any broker and any fault. | AM: held |  | AH: held. AG: held. AF: held. AE: held. AB, AC: held. Up to Z: Held. Records `endings` (B, M, N), with a second customer. No record broke it at R or S |
| T2 | A model is closed until its owner names the customer; hosts enforce that themselves. | AH: held in part |  | AG: held in part. AF: held in part. AE: held. AB, AC: held. **Reported broken:** 2470 (now fixed), 2473 (now fixed), 2474 (now fixed). Up to Z: Held. Tests 467, 541, 545, 547 and 641. Scripts 76 and 82 pass (B) |
| T3 | Only published parameters and outputs leave a host; no model description, log or printed text does, even in an error. | AH: held in part |  | AG: held in part. AF: held in part. AE: held in part. AC: held. [The search](#the-search-for-leaks): description, printed text, an unpublished output and parameter; errors, crashes, NaN, warnings. AB: held, for brokers' disks. **Reported broken:** 2470 (now fixed). Up to Z: Held. Tests 175 and 252. Searches of brokers' disks, and script 77 (B) |
| T4 | A supplier gets only the signals wired to its own units, and learns no other supplier's model. | not checked |  | AC: held in part. [The search](#the-search-for-leaks): the other supplier's unit and model names were not on a supplier's wire or in its folders. Signals were not searched. Up to Z: Held in part. Directed (G): the model saw only its wired input, and its host's files had nothing of the other supplier. Not the wire |
| T5 | Where a supplier's hosts disagree, the strictest policy holds, also while that host is down. | not checked |  | AC: held. Directed: the strict host down, the other emptied, all brokers restarted. Up to Z: Held. Directed (G): with the strict host down, and after all other nodes restarted |
| T6 | A changed policy holds within two seconds; runs that it stops go on once it is undone. A file with an error changes nothing. | not checked | 2454 | AC: held in part. Directed: a closing held when first tried, after 2.5 s, so the two seconds were not checked. **Reported broken:** 2454. Up to Z: Held. Directed (G): a narrowing holds after 1.4 s, and a closing after 0.9 s. At J a refusal outlasted its policy, which is fixed (524) |
| T7 | Each party proves who it is and can do only what its role allows; a viewer changes nothing. | not checked |  | AC: held in part. Directed: four changes by a viewer, two by a customer. Up to Z: Held in part. Directed (G): a viewer is refused nine changes, and a customer five. A host's role was not tried |
| T8 | A revocation closes the party's connections and lasts; an invitation works only as often and as long as it says. | not checked |  | AE: **broken by 3141**. AC: held in part. Directed: a one-use invitation; a revocation while a broker was dead. Up to Z: Held. Scripts 6 and 74 (H). Test 726: a revoked name returns only by invitation |
| T9 | No message makes a host give out a file, a binary or a state, or run code that its owner did not install. | not checked |  | Up to Z: Held in part. Script 73 (B) only |
| T10 | No model is loaded for a run before its audit entry is on the disk. | not checked |  | AE: held. Up to Z: Held. Directed (G): no load in 15 s while the audit log could not be written |
| T11 | A malformed or oversized message closes only its own connection. | not checked |  | AC: held in part. Directed: garbage and a 600 kB request, before any proof. Up to Z: Held in part. 83, 591 and 660 are fixed. Of the scripts of 88 to 96, not all pass: see [below](#the-scripts) |
| T12 | A host asks no metadata service and follows no AWS variable unless its file says so; a folder vault is closed to other users. | not checked |  | AC: held in part. Directed: `nobody` read no file of a vault made with mode 755. Metadata services were not tried. Up to Z: Held in part. Directed (G): no request reached a mock that twelve AWS variables named. A host with no keys was not run |
| T13 | Only its supplier's edit or `reopen` opens a closed model or build. A host that is down, emptied, restored or revoked opens nothing, and closes nothing again. | AH: held in part. Fixed: 4247 |  | AC: held in part. Directed: as T5, then `reopen`. No accepted loss. **Reported broken:** 2470 (now fixed), 2471 (now fixed), 2473 (now fixed), 2474 (now fixed). Up to Z: Held by its author's tests. `tests/broker/directory/test_closings.py`, `sim.closings`, and a tester's fleets, which found 840 and 841. Directed, with an accepted loss and the closing host dead: it stayed closed. 1281 was found and fixed. On a fleet with a dead short-lived host, runs then paused until `reopen`. Since 1601's fix, every supplier's runs do |
| T14 | A killed host's audit log lacks at most a few seconds of each copy's CPU, and has none twice. | not checked |  | AC: held in part. Directed: 32 copies through three host kills had one `ended` each. CPU was not compared. Up to Z: Held. Directed, twice: two kills lost 1.0 and 1.3 s of 16 s, and no copy had two `ended` entries |
| T15 | Replacing the intermediate stops no run and needs no invitation. Once every broker has the new one, an earlier one admits no broker, and no key that was not known. | not checked | 2421 (limit) | AE: held in part. **Reported broken:** 2475. Up to Z: Broken: 1620. `tests/trust/test_changing_keys.py`, `tests/wire/trust/test_renewal.py`, and [a fleet of 0.5.0](keys-can-change.md#on-a-fleet). Directed, under load, on fleets and copied `deploy` folders of 0.5.0, with added and restored brokers and revoked members. After a restore of all brokers, one member needed an invitation. Held in records `rotate` (Y), in which a rotation excuses nothing |
| T16 | Only a model's customers learn why it is not on offer, and only the kind of problem. A supplier can fetch the saved inputs of its own units, and of no others. | not checked |  | AC: held in part. Directed: only its customer learnt why a model was not on offer. Up to Z: Held. `tests/host/models/test_why_not_on_offer_fleet.py`, `tests/host/commands/test_replay_fleet.py`. A tester tried closings, a misspelt policy and another supplier's unit, [on a fleet](checking-reach.md) |
| T17 | A token for `/v1` does only what its scope and its maker may, and nothing once it has expired or is revoked. An uploaded scenario reads no file of the broker's. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held. `tests/web/test_v1.py` and `tests/broker/api/test_tokens.py`. A tester tried scopes, expiry, revocations, a broker that was cut off, and another company's ids, [on a fleet](checking-reach.md) |
| T18 | A renewal makes a new key. A token ends when its maker is revoked, and none passes to a recovered cluster. | not checked |  | AC: held in part. Directed: a token ended with its maker's revocation, on all brokers. Up to Z: Held by its author's tests. `tests/wire/trust/test_renewal.py`, `tests/broker/api/test_tokens.py` |
| T19 | Under `/v1`, the same key and files give the same batch, and 400 changes nothing. | AM: held in part | 2036 (limit) | AH: held in part. AG: held in part. AF: held in part. AE: held. AB, AC: held. Up to Z: Held by its author's tests. `tests/web/test_v1.py` |
| T21 | A host dials an address from an invitation or a broker only if it is public, beside a broker in its file, or in `broker_networks`. | not checked |  |  |
| T22 | No customer's text names a file outside the model's folder unless listed in `paths`, and only listed `binaries` can be set. | not checked |  | AC: held in part. Directed: "../x" in a String parameter is refused |
| T23 | Without credentials or a token, only `/health` and the certificate are given. A flood from one address keeps out no other. | not checked |  | AC: held in part. Directed: four addresses. No flood |
| T24 | An invited party's key never leaves it, its token goes only to a proven broker, a name in use is refused, and no broker holds the root. | not checked |  | AC: held in part. Directed: a name in use |
| T25 | A deleted log's pages are wiped, unless the disk is full. Names stay in the directory. | not checked |  | AC: held. Directed: a deleted run's marked parameters left the live brokers' files in 2 s |
| T26 | Every start, end, refusal and failure is in the audit log, and `host replay` reproduces a failure unless its run is deleted or archived. | not checked |  | AC: held in part. Directed: starts, ends and a failure were logged, and `host replay` gave that failure |
| T27 | A host follows no link in the vault, and loads only snapshots signed for that run, group and step by an unrevoked host, and builds with the pinned hash. Except against a writer who can also enrol a host. | not checked |  |  |
| T28 | A parameter's start value stays on its owner's hosts unless `values` publishes it. | AG: held in part |  | AF: held in part. |
| T29 | A customer's own FMU never leaves its machine, which listens on nothing. Only that person's runs use it, and only that company sees it. | AM: held in part, directed. Only the client's refusal of others was tried |  | AJ: held in part, directed. Only the client's refusal of others was tried. |
| T30 | Only the local variables that a supplier lists can be read or wired. | AJ: held, directed |  |  |

## Upgrades, operating and the archive

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| U1 | Data and runs under way from the previous release survive the upgrade steps; old and new nodes refuse each other and lose nothing. | AM: held, directed, from 0.6.0 by the changelog's steps | 177 (limit), 2452 | AJ: held, directed, from 0.6.0. AE: held in part. **Reported broken:** 2451 (now a refusal), 2452, 2473 (now fixed). Up to Z: Broken: 177. Script 177 fails (D): a run under way fails if 0.4.0 stepped its model wrongly. Sound runs under way survived two upgrades of a deployed cluster (H), one after a power cut, and two more (J). Seven loops under way in 0.5.0 survived the upgrade and then a host's death with its bits, one from its snapshot, and their reruns had those bits too |
| U2 | Nodes of different protocols refuse each other, and no party is given what it would misread. | not checked |  | Up to Z: Held. `tests/releases/test_rolling.py` against a made-up later release, and `test_schema.py`. Directed: with a field added to 205 types, seven nodes were upgraded under load, by kills and stops, and all rows were right |
| U3 | A host that has left, or is short-lived, is not waited for. What it has closed stays closed. | not checked |  | AC: held in part. Directed: a host left, then all brokers rebooted. Up to Z: Held. `tests/broker/upkeep/test_leaving_hosts.py`. Directed, with a reboot of the brokers, and a paused host that lapsed and returned. 1280 was found and fixed. Under eight loops, three short-lived hosts ended, four others left, and all brokers rebooted: they served after 2.6 s, and every row was right |
| U4 | A slow broker gives its runs up and is named; no broker does when all are merely busy. | not checked |  | Up to Z: Held. `tests/broker/upkeep/test_slowness.py`, and [one fleet](a-slow-broker.md). Directed: a stopped broker and a held-up one were named, and their runs had 90% of their pace or more from 15 s on. None was named while all brokers, all suppliers or one supplier crawled. Record `crawl` (V): rows and progress held |
| U5 | With sites, a new run is led near its slowest loop, up to 8 more than twice other brokers' runs. No run moves for that. | not checked |  | AE: held in part. Up to Z: Held. `tests/broker/upkeep/test_slowness.py`, and [a tester's fleets](near-masters.md#on-fleets), through the near site's loss |
| U20 | A batch's logs are dropped only once it is durable in every archive, was read back by most machines, and is recorded. Every answer is then as before. | AM: held in part |  | AH: held in part. AG: held in part. AF: held in part. AE: held. AB: held. Up to Z: Held. `sim.archive`, `tests/broker/archive`, and [a tester's fleets](archive.md#evidence). 1520 was fixed, by that tester. Records `archive` and `archive-*` (Y), with two folders |
| U21 | An archive that is down, slow, full or damaged loses no run under way, and gives no wrong row. A deletion is unreadable at once, and `archive prune` removes a deleted batch's files. | AM: held in part. At AL also with full archives |  | AK: held in part. AH: held in part. AG: held in part. AF: held in part. AE: held. AB: held. Up to Z: Held. As U20 |
| U22 | The retention takes neither a kept batch nor its rows, and a report outlasts its rows. | AH: held in part |  | AG: held in part. Fixed: 4243, 4244. AF: held in part. Reported then: 4243, 4244. AE: held. AA: held. Up to Z: Held. As U20. A `keep` that came a second late said that the rows were gone |
| U23 | A missing or damaged file is mended from the other archive. | not checked |  | AE: held in part. AC: held in part. Directed: a damaged file was mended, and rows were right meanwhile. Up to Z: Held in part. Mending, by its author's tests in `tests/broker/archive` |
| U24 | `/health` gives 200 only for `up`. Metrics show failed disks, lost data, archive trouble and expiry. Every operator's change is logged. | not checked |  | AC: held in part. Directed: an operator's change was logged. A broker whose two peers were paused gave 200 `up`, while it could answer no request |
| U25 | `convoy deploy` run again keeps the keys, and lets no revoked name back in. A layout that cannot keep the rule of sites is refused. | AM: held in part, directed: it kept the keys |  |  |
| U26 | Archived files can be read by the documented format. | not checked |  | AC: held in part. Directed: 5,001 rows of format 1, by a reader made from the manual |
| U27 | Brokers only add to an archive, in their cluster's own folder. `archive prune` removes only what the live cluster lists as deleted or expired. | AM: held in part, directed |  | AH: held in part. Fixed: 4246. AG: held in part. Reported then: 4246. Fixed: 4240, 4244. AF: held in part. Reported then: 4240, 4244. |
| U28 | An ended log that has left a broker's memory is read, refilled, moved and deleted like any other. | AM: held in part. Memory was not measured |  |  |

## Dashboard, tools and installing

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| D1 | The dashboard is read-only and loads nothing from elsewhere. Its link works once, for 5 minutes; its cookie for 24 hours, or until sign-out or revocation. | not checked |  | AC: held in part. Directed: a link gave one cookie in six tries on three brokers; the CSP allows only itself |
| D2 | Its verdicts are `report`'s on rows up to 30 s old, and an overdue page says so. Plots keep every spike. Downloads are exact, and `.partial` unless finished. | not checked |  |  |
| D3 | `make demo`, the README's commands and the tutorial work as written. The client installs on Windows and macOS with no compiler. | not checked |  |  |
| D4 | `example` overwrites nothing, and gives the same bytes for the same arguments. A failed `fleet up` leaves nothing running, and `up` after `down` finds the data. | not checked |  | AC: held in part. Directed: same bytes, no overwriting, and `up` after `down` |
| D5 | The chaos checker shares no code with the rest, exits with 1 if a rule is broken, and names rules that it cannot judge. | not checked |  | AE: held in part |

## Speed and size

| Id | Promise | Latest result | Open bugs | Earlier |
| --- | --- | --- | --- | --- |
| P1 | Scouts take many exact steps a round trip, and a chain streams at CPU speed. Except loops with adaptive solvers, stepped signals or a model without scouts. | not checked | 1320, 1440, 1681 | AC: held in part. Directed: 180 steps a round trip in a loop of two |
| P2 | Where scouts cannot gain, they cost a run at most 1%, or 4% if they hang. | not checked | 118 |  |
| P3 | Memory does not grow with a run's length, and every queue has a limit. | AL: held in part, directed: agents for an hour. Brokers grew, probably by a bounded cache | 2343 | AE: held in part |

## What the checks found

| Commits | Bugs |
| --- | --- |
| A to F | 282: a wide run's second computation took its master to 3.8 GB. 283: a port's lock crashed the chaos. 284: a finished run showed `repeated_step` 0. All are fixed. |
| G | 420, 422 and 424: waits for seats. 423: a stopped worker. 428: a refusal during a probe. 429: a frozen dial. 431 and 432, from its leads. All are fixed. |
| H | 438, which is open. |
| I | 464, which is fixed. |
| J | 469: a stall that named nobody. 524 to 530, 532 and 533: seats, cores, refusals and starts. 467, 468, 480, 495, 496, 541 to 544 and 560, from operators' and clients' tools. All but a part of 525 are fixed. |
| K, L | A probe's wait for a dead host's seats, which is described below. |
| M | No record had a wrong or lost row. Planted records showed that the chaos still excused a slow start too often (437). |
| After M | Directed tests of the fixes found 654, which is fixed, and further forms of 488 and 652, which are open. |
| N | No record had a wrong or lost row. |
| O | No record had a wrong or lost row. 712, which is open. Directed tests found 710, 711 and 713 to 728. |
| R, S | No record had a wrong or lost row. 900, since fixed, and 901. |
| T, U | No record had a wrong or lost row. Twice, a failing run rebuilt a sound reader of a lost unit after a takeover, as in 712. A review at T found 960 and 961, which give wrong rows and are open at least in part, and 962, which is fixed. |
| V, W, X | No record had a wrong or lost row. 1200 and 1201, which are fixed. |
| Y | No record had a wrong or lost row. Directed tests found 1600 and 1601. |
| Z | No record had a wrong or lost row. A directed test found 1890. |
| AA | No record had a wrong row, a falling `saved_step` or a lost change. Records met 2024, 2025, 2028 and 2032, the marks of 712 and 2037, and found 2204. Directed tests found 2200 to 2203. |
| AB | No record had a wrong or lost row, and none met those bugs again. Three runs stood during a replay, as in 113. |
| AC | No record had a wrong or lost row, and a search found no leak. Records met 2345 and the marks of 2263. Directed tests found 2600, and that 2060 needs no stop. Early second copies and many other fixes came later, so it says nothing of them. |

At AB, six runs of the example `night` (seed 251077, 6,000 steps) lost a pack's host and a master together, by SIGKILL, and neither came back. Five packs were rebuilt, from step 0.
Every run finished, and all 36,006 rows had the bits of `convoy reference` in every column.

At AB, a tester who wrote none of [the stricter checks](strict-checks.md) read them against their earlier forms. They excuse less than those of 7361b0ec, but for the first point here, and raised no false alarm in two records of the rig and three of the chaos.

- The rig allows one more start for each copy that overlaps a pause, even one that began within it. A planted record with ten starts and one pause passes, where four were allowed before.
- It allows none for a copy that a paused host starts as it wakes, so it could blame a sound system. That too was only planted.
- The chaos asks for no audit of an image whose recovery ends at the last step, though status does not show that it gave no new row.
- It counts a driver's threads before the signal, and so misses copies that are ordered but not begun. That was only read.
- The test of a probe still asked for a failure at step 5, which bug 2264 hides. With six at once on two crowded cores, it failed in 9 of 12 tries.
- The pure model's lighter test asks only for its rows, and no longer that it is computed once.

At Z, 780 new seeds of `sim.system` passed, and 200 more with seldom reviews and resting links forced on. In `crowd`, brokers led 36 to 71 runs each for most of the faults.
The judge now allows a run one more start for each new master. In `backlog`, a run was handed over as its second computation began, and that began again. A further start, or one with no new master, still broke a doctored record.
The rig reopens models after an override. Done in turn, that took over a minute, which the judge excused, and only then were brokers added. It is now done together, while they are added, and the whole fault took 21 s.

At Y the rig got archives, pauses of runs under way, a second company at work, pure models and new keys. Each new rule was seen to break on a doctored record.
The judge no longer admits 1201. It excuses rebuilds in a batch that was paused, and two more starts for each pause, unless the run still waited after it.

In `write-off` with seed 154001, before Y, three runs stood before row 0 for over 5 s with no fault. So did the other five of their batch, under all three masters, and all eight of them moved or were cancelled within 13 s.
They were a new fleet's first starts, at a load average near 240. Starved cores are the likely cause, but the hosts' audit logs were not kept, so that is not proved. Two records at Y did not repeat it.

At V, the chaos's word `shared` was read for a driver. It acts only while a driver is stopped for over 10 s, and then excuses the standstill of every run on that host, as status does not say which copies a driver has.
A driver's death excuses nothing by it. As in 0.5.0, any worker's fault excuses one rebuild of each unit on its host, so the chaos would not see one runner take others with it. The rig's plan `runners` would.

These excuses for pauses, new masters, drivers and workers [have since been narrowed](strict-checks.md), and a record with no finished run counts for nothing.

At R, the chaos's rules were read against those of 0.5.0. A lost site now excuses less, and a failed or cancelled run's manifest must say `partial`. One with every row may now say so until its run is seen to have finished, as R18 requires. Nothing else is excused.

In `audits` at N, three runs saved nothing for 9 to 10 s while a unit whose snapshots restore wrongly was replayed, on full cores. Status named that replay, which is bug 113.

The chaos's rule for slow starts (`d50438c`) was set against that of `86f7b32` on 29,676 random planted records of a run with no slow model. It excused none that the older rule broke, and broke 160 more.
It does count a rising `repeated_step` after the last row as progress, and a rising `computed_step` during an audit. The older rule knew neither, and those records had neither.

In `heavy` at M, beside another fleet, three runs waited over 20 s for their heavy model to start, and one that had begun saved nothing for 17 s. All its workers together then got half a core, and none of the eight was idle.
That run's own host was called short of CPU, but its workers waited only briefly, so the cause may be bug 118. That was not proved. In `snapshots`, a run took 6 s to row 0 on full cores.

In `endings-loops` at G, second computations stood for 6 to 13 s just after the machine's disk had stalled. That was not traced, and the record at H did not repeat it.
At J, five runs of `endings-defaults` stood for 6 s before row 0, and one of `restores` after a hand-over. Crowded cores are the likely cause of both, but that was not proved. The same goes for two runs of `restores` at L, which took over 5 s to row 0 as three fleets started on the same cores.
At M, three runs in two records of `restores` took 9 to 12 s to row 0. In the second record the kernel's counters were sampled: no core was idle, and the workers together waited for a core
about ten times as long as they ran. One of the heavy model's got under 3% of a core for seven seconds. No record was made with cores to spare.

At L, chaos with seats found a wait, which is bug 567. A host came back with an empty disk, and the other, which held all seats, then died. The first had to probe its models
before it could take the units, and a probe gets a silent host's seats only after 15 s. In a script the run stalled for 18 s, and for 5 s if the disk was kept. No row was wrong or lost.

## The records

Nearly all were made on five to twelve cores that other fleets shared, so they are short and have few faults.

| Record | Seed | Commit | Faults | Rows compared | Rules broken |
| --- | --- | --- | --- | --- | --- |
| `five`: five replicas | 77101 | A | 28 | 675,288 | None, but bug 283 spoilt some looks at sockets |
| `no-witness` | 77102 | A | 7 | 178,407 | The same |
| `storm` | 77103 | A | 15 | 469,740 | The same |
| `heavy`: costly models | 77104 | B | 20 | 470,660 | Others go on, 7 times |
| `members`: brokers come and go | 77105 | B | 11 | 418,379 | One run's `repeated_step` |
| `seats` | 77106 | B | 20 | 188,909 | None |
| `slow`: slow starts | 77107 | B | 7 | 459,455 | A run stands while its slow model starts, 7 times |
| `flawed`: wrong snapshots | 77108 | B | 5 | 889,810 | A run stands during its audit, 3 times |
| `endings`: stops and errors | 77109 | B | 14 | 396,078 | None |
| `write-off`: overrides | 77110 | C | 3 | 212,399 | None |
| `power`: power cuts | 77111 | C | 9 | 212,634 | None |
| `seats` | 77112 | D | 20 | 303,889 | None |
| `storm` | 77113 | E | 29 | 641,792 | None |
| `members` | 77114 | F | 15 | 537,486 | None |
| chaos, 5 brokers, 6 seats | 77202 | C | 13 | 416,778 | None |
| chaos, `production` | 77201 | A | | | No verdict: bug 283 |
| chaos, `production` | 77203 | D | 15 | 271,673 | None |
| chaos | 77204 | E | 13 | 176,812 | None |
| `members`, `seats`, `write-off` and chaos | 88301 to 88304 | G | 62 | 2.0 million | None |
| `heavy` | 88101 | G | 39 | 3,200,061 | None |
| `audits` | 88102 | G | 66 | 5,418,892 | None |
| `restores` | 88103 | G | 20 | 10,537,809 | Four needless rebuilds, probably 429. Two runs stand during an audit or a replay |
| `snapshots` | 88104 | G | 34 | 10,897,262 | None |
| `late` | 88105 | G | 25 | 227,984 | None |
| `disks` | 88106 | G | 36 | 717,559 | None |
| `wipes` | 88107 | G | 32 | 565,844 | None |
| `two-disks` | 88108 | G | 10 | 818,310 | None |
| `links` | 88109 | G | 26 | 563,006 | None |
| `thin` | 88110 | G | 27 | 466,517 | None |
| `full` | 88111 | G | 24 | 905,187 | None |
| `restores` | 88112 | G | 20 | 15,382,139 | Four runs stand during an audit or a replay |
| `io` | 88113 | G | 33 | 634,710 | Three tracebacks on brokers whose disks fail: 401 and 432 |
| `endings-loops` | 88114 | G | 40 | 314,838 | Others go on, 4 times |
| `tables` | 88115 | G | 27 | 517,339 | No verdict: the tester deleted its live nodes' folders |
| `seats-links` | 88116 | G | 37 | 868,538 | None |
| `flawed` | 88117 | G | 24 | 5,315,652 | None |
| chaos | 88201 | G | 17 | 188,800 | None |
| chaos, 5 brokers, 5 replicas, 6 seats | 88202 | G | 28 | 279,225 | None |
| chaos, `production` | 88203 | G | 21 | 377,224 | None |
| `power` | 99301 | H | 21 | 238,646 | None |
| `endings-loops` | 99302 | H | 39 | 274,551 | None |
| `write-off` | 99303 | H | 8 | 372,415 | None |
| `seats` | 99304 | H | 28 | 483,330 | None |
| `slow` | 99305 | H | 8 | 754,212 | A run stands while its slow model starts, 15 times |
| `clocks` | 99306 | H | 15 | 467,630 | None |
| `members` | 99307 | H | 14 | 438,331 | None |
| `endings` | 99308 | H | 18 | 724,679 | None |
| `tables` | 99309 | H | 14 | 628,291 | None |
| `two-disks` | 99310 | H | 3 | 372,521 | None |
| chaos, `production` | 99311 | H | 4 | 408,821 | None |
| `five` | 99312 | H | 20 | 556,020 | None |
| `storm` | 99313 | H | 15 | 446,092 | None |
| `write-off` | 91101 | I | 7 | 468,081 | None |
| `two-disks` | 91102 | I | 4 | 599,986 | None |
| `seats` | 91103 | I | 33 | 575,509 | None |
| `power` | 91104 | I | 16 | 154,748 | None |
| `storm` | 91105 | I | 30 | 637,795 | None |
| chaos, 5 brokers, 4 seats | 91106 | I | 13 | 216,947 | None |
| `members` | 91201 | J | 28 | 585,724 | None |
| `seats` | 91202 | J | 35 | 586,499 | None |
| chaos, `production` | 91203 | J | 13 | 360,214 | None |
| `flawed` | 91204 | J | 25 | 3,859,434 | A run stands while a unit replays, twice: 113 |
| `slow` | 91205 | J | 14 | 941,163 | A run stands while its slow model starts, 7 times |
| `audits` | 91206 | J | 67 | 1,924,425 | A run stands during the replay that judges a wrong snapshot: 113 |
| `endings` | 91207 | J | 35 | 833,826 | None |
| chaos, 5 brokers, 5 replicas, 6 seats | 91208 | J | 15 | 284,173 | None |
| `storm` | 91209 | J | 39 | 1,047,315 | None |
| `restores` | 91210 | J | 22 | 6,291,809 | Others go on, once |
| `seats-links` | 91211 | J | 27 | 399,103 | None |
| `endings-defaults` | 91214 | J | 36 | 129,113 | Others go on, 5 times |
| `solo` | 91215 | J | 6 | 1,679,516 | None |
| chaos, `production`, 40 seats | 91216 | J | 23 | 171,479 | None |
| `clocks` | 91221 | J | 23 | 411,422 | Two stalls name nobody: 469. One traceback on a broker whose disk fails |
| `io` | 91222 | J | 32 | 377,648 | None |
| `write-off` | 91223 | J | 13 | 600,428 | None |
| `late` | 91224 | J | 26 | 237,659 | None |
| `two-disks` | 91225 | J | 10 | 686,674 | None |
| `thin` | 91226 | J | 27 | 346,472 | None |
| `power` | 91227 | J | 25 | 308,189 | None |
| `tables` | 91228 | J | 21 | 592,272 | None |
| `links` | 91229 | J | 32 | 567,244 | None |
| `wipes` | 91230 | J | 21 | 314,687 | None |
| chaos, no witness | 91231 | J | 13 | 439,271 | None |
| `disks` | 91233 | J | 23 | 355,002 | None |
| `five` | 91234 | J | 54 | 693,724 | Two stalls name nobody: 469 |
| `long` | 91240 | J | 64 | 1,055,092 | None |
| `full` | 91241 | J | 24 | 526,216 | None |
| `seats` | 93101 | L | 42 | 495,366 | None |
| `write-off` | 93102 | L | 13 | 533,014 | None |
| `members` | 93103 | L | 26 | 582,307 | None |
| `slow` | 93104 | L | 17 | 966,672 | A run stands while its slow model starts, 11 times |
| chaos, 5 brokers, 4 seats | 93105 | L | 13 | 195,329 | Others go on, 18 times: a probe waits for a dead host's seats |
| `flawed` | 93106 | L | 24 | 3,171,566 | None |
| `two-disks` | 93107 | L | 11 | 881,266 | None |
| chaos, `production`, 10 scenarios | 93108 | L | 13 | 307,232 | None |
| `audits` | 93109 | L | 75 | 3,403,280 | None |
| `restores` | 93110 | L | 22 | 10,807,456 | Others go on, twice |
| `seats-links` | 93111 | L | 35 | 991,112 | None |
| chaos, 6 seats | 93112 | L | 25 | 328,374 | None |
| `storm` | 93113 | L | 58 | 1,402,936 | None |
| `seats` | 93114 | L | 50 | 723,389 | None |
| chaos, `production`, 10 scenarios, 40 seats | 93115 | L | 16 | 369,957 | None |
| `power` | 104001 | M | 21 | 280,162 | None |
| `io` | 104002 | M | 23 | 448,890 | None |
| `full` | 104003 | M | 18 | 500,551 | None |
| `clocks` | 104004 | M | 21 | 476,302 | None |
| `tables` | 104005 | M | 8 | 202,531 | None |
| `endings` | 104006 | M | 32 | 867,924 | None |
| chaos, `production`, 10 scenarios | 104007 | M | 8 | 339,662 | None |
| chaos, 5 brokers, 4 seats | 104008 | M | 12 | 227,781 | None |
| `seats` | 104009 | M | 26 | 503,597 | None |
| `write-off` | 104010 | M | 8 | 335,468 | None |
| `long` | 104011 | M | 56 | 1,084,577 | None |
| `members` | 104012 | M | 16 | 361,922 | None |
| `flawed` | 104013 | M | 10 | 2,227,855 | None |
| `audits` | 104014 | M | 26 | 1,548,820 | None |
| `slow` | 104015 | M | 8 | 758,411 | A run stands while its slow model starts, 6 times |
| `restores` | 104016 | M | 5 | 1,252,004 | Others go on, twice |
| `two-disks` | 104017 | M | 5 | 323,962 | None |
| `storm` | 104018 | M | 20 | 741,882 | None |
| `restores` | 104019 | M | 2 | 285,772 | Others go on, once |
| `endings-defaults` | 104020 | M | 17 | 90,665 | None |
| `endings-loops` | 104021 | M | 17 | 223,175 | None |
| `seats-links` | 104022 | M | 11 | 413,144 | None |
| `five` | 104023 | M | 24 | 403,134 | None |
| `late` | 104024 | M | 9 | 118,571 | None |
| `thin` | 104025 | M | 6 | 207,360 | None |
| `disks` | 104026 | M | 9 | 224,840 | None |
| `wipes` | 104027 | M | 7 | 226,123 | None |
| `links` | 104028 | M | 7 | 250,173 | None |
| `no-witness` | 104029 | M | 8 | 259,377 | None |
| `defaults` | 104030 | M | 18 | 294,392 | None |
| `heavy` | 104031 | M | 9 | 502,384 | Others go on, 4 times |
| chaos, `production`, 10 scenarios, 40 seats | 104032 | M | 14 | 196,072 | None |
| `snapshots` | 104033 | M | 8 | 2,951,659 | Others go on, once |
| `hundred` | 104034 | M | 8 | 426,006 | None |
| `solo` | 104035 | M | 2 | 452,372 | None |
| `solo-slow` | 104036 | M | 1 | 479,978 | A run stands while its slow model starts, 13 times |
| `solo-defaults` | 104037 | M | 2 | 69,450 | None |
| `solo-links` | 104038 | M | 1 | 61,032 | None |
| `solo-packs` | 104039 | M | 1 | 3,615,156 | None |
| `solo-packs-defaults` | 104040 | M | 1 | 6,596,556 | None |
| `solo-heavy` | 104050 | M | 1 | 844,947 | None |
| chaos, `production`, 10 scenarios | 115001 | N | 19 | 185,134 | None |
| `power` | 115002 | N | 13 | 465,861 | None |
| `io` | 115003 | N | 13 | 423,947 | None |
| `endings` | 115004 | N | 26 | 945,518 | None |
| chaos, 5 brokers, 4 seats | 115005 | N | 17 | 133,842 | None |
| `seats` | 115006 | N | 25 | 430,008 | None |
| `tables` | 115007 | N | 19 | 600,222 | None |
| `write-off` | 115008 | N | 6 | 484,627 | None |
| `clocks` | 115009 | N | 14 | 398,741 | None |
| `flawed` | 115010 | N | 12 | 2,314,741 | None |
| `two-disks` | 115011 | N | 4 | 641,974 | None |
| `storm` | 115012 | N | 26 | 796,327 | None |
| `links` | 115013 | N | 18 | 704,140 | None |
| `audits` | 115021 | N | 27 | 1,728,568 | Others go on, 3 times: a replay, 113 |
| `members` | 115022 | N | 15 | 434,935 | None |
| `heavy` | 115023 | N | 21 | 1,362,831 | None |
| `slow` | 115024 | N | 9 | 994,259 | A run stands while its slow model starts, 3 times |
| `seats-links` | 115025 | N | 13 | 402,526 | None |
| `seats` | 120001 | O | 46 | 738,544 | None |
| `endings` | 120002 | O | 37 | 1,064,175 | Only lost units are rebuilt: 712 |
| `clocks` | 120003 | O | 27 | 730,420 | None |
| `rollback` | 120011 | O | 21 | 666,831 | None |
| `io` | 120012 | O | 28 | 412,082 | Nodes stay up, and the record is whole: the checker's own fault, mended for 120055 |
| `replace` | 120013 | O | 33 | 579,031 | None |
| `resets` | 120021 | O | 47 | 392,596 | None |
| `starve` | 120022 | O | 50 | 382,651 | Only lost units are rebuilt, twice, probably 712. One exit and one traceback came from the checker's own fault; it was not repeated |
| `rollback-whole` | 120023 | O | 31 | 777,310 | None |
| `lagging` | 120024 | O | 52 | 320,025 | None |
| `resets-audits` | 120025 | O | 34 | 2,164,681 | None |
| chaos, `production` | 120026 | O | 18 | 391,357 | None |
| `write-off` | 120027 | O | 13 | 526,764 | None |
| `members` | 120028 | O | 22 | 524,661 | None |
| `flawed` | 120029 | O | 22 | 4,476,824 | Others go on, once: a replay, 113 |
| `slow` | 120030 | O | 9 | 1,354,799 | A run stands while its slow model starts, 17 times |
| `hiccups` | 120052 | O | 30 | 232,014 | None |
| `sleepers` | 120053 | O | 31 | 588,551 | None |
| `sleepers-loss` | 120054 | O | 5 | 446,657 | None |
| `io` | 120055 | O | 28 | 452,959 | None |
| `tiny` | 120056 | O | 49 | 626 | None |
| `torn` | 120057 | O | 59 | 738,926 | None |
| `power` | 120101 | O | 19 | 389,251 | None |
| `full` | 120102 | O | 17 | 670,382 | None |
| `storm` | 120111 | O | 30 | 1,009,819 | None |
| chaos, with seats | 120112 | O | 10 | 254,680 | None |
| `thin` | 120113 | O | 17 | 260,260 | None |
| `two-disks` | 120114 | O | 10 | 522,926 | None |
| `audits` | 120115 | O | 43 | 4,062,810 | None |
| `tables` | 120116 | O | 16 | 592,456 | None |
| `seats-links` | 120117 | O | 29 | 346,286 | A host that is cut off keeps its instances, twice: 109 |
| `five` | 120118 | O | 35 | 525,353 | None |
| `late` | 120119 | O | 19 | 214,696 | None |
| `endings-loops` | 120120 | O | 29 | 299,491 | None |
| chaos | 120121 | O | 10 | 257,113 | None |
| `no-witness` | 120122 | O | 31 | 472,087 | None |
| `endings-defaults` | 120123 | O | 39 | 146,640 | None |
| `audits` | 130001 | P | 45 | 589,029 | None |
| `restores` | 130002 | P | 17 | 1,048,554 | Others go on, 3 times, on overloaded cores. A run stands while a unit replays, 4 times: 113 |
| `flawed` | 130003 | P | 19 | 2,034,413 | A run stands during its audit, 3 times: 113 |
| `audits` | 140002 | Q | 36 | 1,511,331 | None |
| `rollback` | 140001 | Q | 13 | 455,520 | None |
| `write-off` | 140003 | Q | 7 | 416,833 | None |
| chaos, `production` | 140004 | Q | 12 | 315,562 | None |
| `replace` | 140005 | Q | 28 | 532,982 | None |
| `endings` | 140006 | Q | 24 | 1,258,555 | None |
| `power` | 140007 | Q | 17 | 272,865 | None |
| `flawed` | 140008 | Q | 15 | 3,806,248 | None |
| `seats` | 140009 | Q | 28 | 460,759 | None |
| `two-disks` | 140010 | Q | 6 | 451,228 | None |
| `io` | 140011 | Q | 22 | 488,709 | Others go on, 4 times, on crowded cores; not traced. One traceback on a host whose disk fails |
| `storm` | 140012 | Q | 34 | 917,360 | None |
| chaos, `--mixed` | 150001 | R | 20 | 282,700 | None |
| chaos, 6 brokers in 3 sites | 150002 | R | 18 | 234,488 | None |
| `site-night` | 150010 | R | 3 | 836,628 | None |
| `coupling` | 150020 | R | 38 | 420,872 | Sound batches are accepted, 55 times: the rig's tables stated no unit, mended for 150060 |
| `images` | 150021 | R | 36 | 555,383 | None. No run finished before the rig cancelled it, so the plan was made lighter |
| `endings` | 150031 | R | 25 | 628,858 | None |
| `images` | 150050 | S | 14 | 1,463,446 | None |
| `images-loops` | 150051 | S | 33 | 590,538 | None |
| `seats` | 150052 | S | 31 | 627,954 | None |
| `flawed` | 150053 | S | 14 | 498,353 | A run stands while a unit replays, twice: 113. No run finished before the rig cancelled it |
| `sites` | 150054 | S | 16 | 315,931 | None |
| `coupling` | 150060 | S | 26 | 311,300 | None |
| `two-disks` | 150061 | S | 5 | 522,505 | None |
| `write-off` | 150062 | S | 8 | 347,819 | Others go on, once: 901 |
| `power` | 150063 | S | 18 | 198,788 | None |
| `members` | 150070 | S | 17 | 631,650 | None |
| chaos | 150003 | S | 13 | 179,900 | None |
| `sites` | 160001 | T | 11 | 262,420 | None |
| `images-loops` | 160002 | T | 30 | 266,835 | None |
| `endings` | 160003 | T | 29 | 947,931 | None |
| `site-night` | 160010 | U | 3 | 849,205 | None |
| `write-off` | 160011 | U | 7 | 400,569 | None |
| `coupling` | 160012 | U | 33 | 539,302 | None |
| `two-disks` | 160013 | U | 8 | 354,023 | None |
| `links` | 160014 | U | 22 | 688,667 | None |
| `late` | 160015 | U | 25 | 221,216 | None |
| `audits` | 160016 | U | 46 | 1,186,556 | None. No run finished before the rig cancelled it |
| chaos | 160017 | U | 13 | 264,376 | None |
| chaos, 6 brokers in 3 sites | 160018 | U | 9 | 239,108 | None |
| chaos, `--mixed` | 160019 | U | 13 | 269,481 | None |
| `members` | 160020 | U | 22 | 540,877 | None |
| `power` | 160021 | U | 16 | 185,316 | Only lost units are rebuilt, once: the pattern of 712 |
| `storm` | 160022 | U | 30 | 660,141 | None |
| `seats` | 160023 | U | 24 | 537,854 | None |
| `sites` | 160024 | U | 15 | 463,301 | None |
| `images-loops` | 160025 | U | 26 | 472,789 | Only lost units are rebuilt, once: the pattern of 712 |
| `endings` | 160026 | U | 33 | 887,371 | None |
| `wipes` | 160027 | U | 10 | 289,868 | None |
| chaos | 170001 | V | 12 | 242,074 | None |
| `seats` | 170002 | V | 35 | 590,055 | A host that is cut off keeps its instances, twice: 109 |
| `images-loops` | 170011 | V | 35 | 446,291 | None |
| `endings` | 170012 | V | 38 | 1,140,725 | One refused cancellation: the rig lacked `not_mine`, mended for 170071 |
| `nights` | 170021 | V | 13 | 306,225 | None |
| `deltas` | 170022 | V | 16 | 1,095,669 | Others go on, twice: second copies waited 10 s for a place, on starved cores. No run finished before the rig cancelled it |
| `stopped-drivers` | 170023 | V | 3 | 910,233 | None |
| `crawl` | 170024 | V | 10 | 527,997 | None |
| `drivers` | 170032 | V | 31 | 451,288 | None |
| `resting` | 170033 | V | 14 | 31,245 | None |
| `campaign` | 170034 | V | 12 | 21,691 | Others go on, 52 times, on cores that two other fleets and a full test run shared; not traced |
| `resting` | 170035 | V | 23 | 106,963 | None |
| chaos, 6 brokers in 3 sites | 170036 | V | 20 | 231,371 | None |
| `stopped-drivers` | 170041 | V | 4 | 930,693 | None |
| `runners` | 170042 | V | 13 | 1,145,033 | None |
| `deltas` | 170043 | V | 20 | 1,763,431 | None |
| `campaign` | 170051 | V | 15 | 6,667 | None |
| `campaign-restores` | 170052 | V | 4 | 5,900 | Stalls name nobody: 1200. An accepted loss rebuilds every unit: 1201 |
| `campaign-power` | 170053 | V | 19 | 6,713 | None |
| `deltas` | 170061 | W | 30 | 1,546,766 | None |
| `nights` | 170062 | W | 14 | 316,643 | None |
| chaos, `--mixed` | 170063 | W | 10 | 279,668 | None |
| `endings` | 170071 | W | 33 | 811,847 | None |
| `write-off` | 170072 | W | 11 | 486,787 | An accepted loss rebuilds every unit: 1201 |
| `campaign-restores` | 170073 | X | 3 | 6,983 | None |
| `campaign` | 170100 | X | 15 | 6,989 | Others go on, 9 times: second computations, while two other fleets started on its cores |
| `nights` | 170101 | X | 12 | 333,608 | None |
| `drivers` | 170102 | X | 32 | 662,568 | None |
| `deltas` | 170103 | X | 30 | 1,815,986 | None |
| `power` | 170104 | X | 16 | 247,068 | None |
| chaos, `--mixed`, 6 brokers in 3 sites | 170105 | X | 7 | 243,136 | None |
| `campaign` | 170110 | X | 12 | 6,947 | None. With no other fleet of the rig on its cores, no run stood for over 1.6 s |
| `campaign` | 170200 | X | 15 | 7,089 | None |
| `nights` | 170201 | X | 8 | 225,963 | None |
| `drivers` | 170202 | X | 28 | 569,348 | None |
| `deltas` | 170203 | X | 30 | 1,083,387 | None |
| `power` | 170204 | X | 21 | 208,511 | None |
| chaos, `--mixed`, 6 brokers in 3 sites | 170205 | X | 14 | 273,063 | None |
| `write-off` | 160000 | Y | 9 | 390,095 | None |
| `nights` | 160001 | Y | 8 | 364,499 | None |
| `write-off` | 160002 | Y | 8 | 357,244 | None |
| `drivers` | 160003 | Y | 32 | 427,479 | None |
| `deltas` | 160010 | Y | 21 | 1,752,274 | None |
| `power` | 160011 | Y | 15 | 104,989 | None |
| `campaign` | 160012 | Y | 14 | 7,090 | None, once the judge knew that a pause rebuilds units |
| `archive` | 160020 | Y | 16 | 180,791 | None |
| `shares` | 160021 | Y | 6 | 326,722 | None, once the judge knew that a pause rebuilds units |
| `pure` | 160030 | Y | 10 | 643,177 | None |
| `rotate` | 160031 | Y | 11 | 349,353 | None |
| `archive-power` | 160040 | Y | 16 | 224,963 | None |
| `pure` | 160041 | Y | 19 | 1,715,969 | None |
| `archive-restores` | 160042 | Y | 9 | 437,476 | Only lost units are rebuilt, once: a unit whose own step had failed, as its run was handed over |
| `shares` | 160050 | Y | 9 | 700,957 | Hosts end empty: the rig had left a run of the second company going |
| `archive-write-off` | 160051 | Y | 19 | 752,983 | None |
| `shares` | 160052 | Y | 9 | 546,020 | None |
| `archive-members` | 160060 | Y | 16 | 171,369 | None |
| `rotate` | 160061 | Y | 22 | 695,460 | None |
| `pure` | 160062 | Y | 24 | 1,665,337 | None |
| chaos, `--mixed`, 6 brokers in 3 sites | 160070 | Y | 8 | 73,508 | None |
| `campaign` | 160100 | Y | 17 | 7,191 | None |
| `nights` | 160101 | Y | 4 | 119,151 | None |
| `drivers` | 160102 | Y | 13 | 515,843 | None |
| `deltas` | 160103 | Y | 18 | 1,014,568 | None |
| `archive-power` | 160104 | Y | 18 | 173,044 | None |
| `pure` | 160106 | Y | 20 | 1,312,045 | None |
| `rotate` | 160107 | Y | 20 | 771,181 | None |
| `shares` | 160108 | Y | 6 | 317,006 | None |
| `archive-write-off` | 160109 | Y | 10 | 254,301 | None |
| chaos, `--mixed`, 6 brokers in 3 sites | 160105 | Y | 7 | 165,262 | None |
| `open-loops` | 189100 | Z | 21 | 847,063 | A run stands while a unit replays, 5 times: bug 113. The plan then got a third host, fewer faults and shorter runs, so that some finish |
| `teams` | 189101 | Z | 2 | 513,261 | None |
| `crowd` | 189102 | Z | 18 | 314,981 | None |
| `backlog` | 189103 | Z | 12 | 33,901 | None |
| `open-loops` | 189104 | Z | 13 | 3,218,829 | None |
| `teams-campaign` | 189105 | Z | 6 | 6,984 | None |
| `two-disks` | 189106 | Z | 10 | 710,213 | None |
| chaos, 24 brokers in 3 sites | 189107 | Z | 21 | 179,863 | None |
| `campaign` | 1890000 | Z | 16 | 6,575 | None |
| `nights` | 1890001 | Z | 7 | 227,425 | None |
| `drivers` | 1890002 | Z | 23 | 635,456 | None |
| `deltas` | 1890003 | Z | 23 | 1,274,832 | None |
| `archive-power` | 1890004 | Z | 20 | 201,143 | None |
| chaos, `--mixed`, 6 brokers in 3 sites | 1890005 | Z | 10 | 243,037 | None |
| `pure` | 1890006 | Z | 22 | 2,093,960 | None |
| `rotate` | 1890007 | Z | 18 | 643,333 | None |
| `shares` | 1890008 | Z | 10 | 601,833 | None |
| `archive-write-off` | 1890009 | Z | 12 | 920,308 | None |
| `backlog` | 1890020 | Z | 8 | 38,220 | None, once the judge knew of hand-overs |
| `nights` | 1890021 | Z | 10 | 261,725 | None |
| `drivers` | 1890022 | Z | 28 | 528,965 | None |
| `crowd` | 1890023 | Z | 10 | 171,305 | None |
| `archive-power` | 1890024 | Z | 19 | 398,484 | Only lost units are rebuilt, once: as in 160042, at a takeover |
| chaos, `--mixed`, 6 brokers in 3 sites | 1890025 | Z | 15 | 276,766 | None |
| `pure` | 1890026 | Z | 27 | 1,551,893 | None |
| `rotate` | 1890027 | Z | 19 | 672,987 | None |
| `teams` | 1890028 | Z | 1 | 233,028 | None |
| `archive-write-off` | 1890029 | Z | 17 | 570,432 | None |

The checker from O on was adapted anew from that of 0.4.0. Its new plans add read errors (`io`), wrong clocks, restores (`rollback`), replaced and lagging brokers, broken connections (`resets`), a lack of descriptors (`starve`),
runs of a few steps (`tiny`), passing errors of models (`hiccups`), hosts that stay away (`sleepers`) and hosts' files that are cut short (`torn`).
Another tester read those changes. Broken connections and a lack of descriptors excuse rebuilds on every host that they may touch, so those plans say little about G12.

### At AA and AB

These were made by a checker outside the project, which shares its origin with the rig, and has more rules for warnings, pauses, `/v1` and archives. Rows that say "the rig" or "chaos" are the project's own.
Each had 60 or 70 s of faults, or 20 s for the chaos, at about half load, with two or more fleets on six cores. Brackets count violations.

| Record | Seed | Commit | Faults | Runs finished | Rows compared | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `large` | 910100 | AA | 19 | 2,137 | 174,967 | Warnings are those of the saved steps (3); bug 2025 (48); bug 2024 (4); bug 2028 (1); bug 2032 (3) |
| `seats` | 910101 | AA | 42 | 34 | 826,285 | Bug 2025 (272); bug 2024 (3); bug 2028 (2) |
| `pauses` | 910102 | AA | 27 | 89 | 3,963,741 | Bug 2025 (1382); bug 2024 (8); bug 2028 (4); bug 2032 (6) |
| `images` | 910103 | AA | 24 | 4 | 4,733,365 | Bug 2025 (1455); bug 2024 (13); bug 2032 (3) |
| `sites` | 910104 | AA | 24 | 76 | 2,638,069 | Bug 2025 (1001); warnings are those of the saved steps (102); bug 2024 (5); bug 2028 (2); bug 2032 (4) |
| `endings-defaults` | 910105 | AA | 37 | 50 | 211,611 | Warnings are those of the saved steps (29); bug 2025 (153); bug 2024 (10); bug 2028 (3); only lost units are rebuilt (3) |
| `seats-links` | 910106 | AA | 27 | 32 | 785,531 | Bug 2024 (2); bug 2028 (1); bug 2032 (2) |
| `power` | 910107 | AA | 20 | 19 | 229,869 | Bug 2025 (155); bug 2024 (6); bug 2028 (1) |
| `archive` | 910108 | AA | 36 | 88 | 2,215,301 | Bug 2025 (146); warnings are those of the saved steps (24); bug 2024 (5); bug 2028 (7); bug 2032 (1) |
| `members` | 910109 | AA | 16 | 57 | 293,519 | Bug 2024 (12) |
| `huge` | 920200 | AA | 16 | 2,216 | 197,172 | Bug 2025 (147); warnings are those of the saved steps (4); bug 2024 (4); others go on (6); bug 2032 (1); a run stands while a unit replays from step 0 (2) |
| `loops-own` | 920201 | AA | 23 | 13 | 4,066,236 | Bug 2024 (8); bug 2028 (1) |
| `twelve` | 920202 | AA | 7 | 1,412 | 104,062 | Bug 2024 (5); others go on (2); bug 2028 (1); bug 2032 (60) |
| `drawn` | 920203 | AA | 30 | 89 | 1,376,469 | Bug 2025 (366); warnings are those of the saved steps (8); bug 2024 (6); bug 2028 (1) |
| `write-off` | 930300 | AA | 11 | 6 | 320,535 | Others go on (18); bug 2032 (5); stalls name who is in trouble (10); runs end (18); stalls end with their faults (2) |
| `retention` | 930301 | AA | 18 | 187 | 711,823 | Bug 2025 (96); bug 2024 (3); bug 2028 (8) |
| `five` | 930302 | AA | 48 | 44 | 660,663 | Bug 2025 (153); bug 2024 (4); bug 2028 (3) |
| `audits-own` | 930303 | AA | 52 | 6 | 4,252,200 | Bug 2028 (1); bug 2032 (1) |
| `late` | 930304 | AA | 22 | 37 | 155,494 | Statuses name who cancelled (1); bug 2025 (120); warnings are those of the saved steps (2); bug 2024 (4); bug 2028 (3) |
| `files` | 930305 | AA | 33 | 6 | 3,469,224 | Bug 2025 (800); bug 2024 (8) |
| `teams` | 940400 | AA | 20 | 44 | 320,549 | Bug 2025 (154); bug 2024 (4); bug 2028 (1) |
| `write-off` | 940401 | AA | 11 | 134 | 1,154,421 | Bug 2024 (5); bug 2028 (11) |
| `pauses` | 251001 | AB | 21 | 30 | 1,741,802 | A run stands while a unit replays (1) |
| `archive` | 251002 | AB | 29 | 52 | 1,395,469 | None |
| `large` | 251011 | AB | 21 | 1,831 | 150,164 | None |
| `images` | 251012 | AB | 23 | 0 | 3,643,726 | A run stands while a unit replays (2). With no finished run, it is no evidence that a promise held |
| `images`, with 12,000 steps for 30,000, and fewer pauses and cancellations | 251031 | AB | 16 | 4 | 1,541,923 | None |
| `sites` | 251041 | AB | 14 | 49 | 1,515,740 | None |
| `endings-defaults` | 251042 | AB | 30 | 46 | 153,813 | None |
| the rig's `images` | 251021 | AB | 14 | 20 | 2,095,883 | None. Three runs finished after a recovery from an image |
| the rig's `shares` | 251022 | AB | 8 | 41 | 1,128,832 | None |
| chaos, `exact`, 20 seats | 251051 to 251053 | AB | 16 | 58 | 76,216 | None |

At AA, the counts of warnings that were looked at have the marks of 2037, the rebuilds of 910105 those of 712, and the unnamed canceller is 2204.
"Others go on" in `huge` and `twelve` was not traced to the end: four look like 2032, two waited for hosts that had just restarted, and two starts took 7 s on starved cores.
The stalls of 930300 were the checker's, which did not run `host reopen --all`; 940401 did, with a smaller workload. `teams` 920204 has no verdict, as a file name of the checker's was too long.
No record at AB had an override or a retention.

### At AC

These ran at half load, on three cores each. Seeds 260021 to 260023 are by the checker outside the project, and the rest by the rig.
Neither has the old plan `io` any more, so the tester made one like it, without read errors. [Bug 2345](bugs/2345-runs-stood-still-on-crowded-cores.md) has the trace of the stall in `site-night`.

| Record | Seed | Faults | Runs finished | Rows compared | Rules broken |
| --- | --- | --- | --- | --- | --- |
| `campaign` | 260001 | 20 | 671 | 7,489 | A run starts and ends once (7): the marks of 2263 |
| `write-off` | 260002 | 11 | 54 | 464,809 | None |
| `coupling` | 260011 | 39 | 43 | 265,953 | None |
| `pauses-odd` | 260021 | 27 | 90 | 1,110,503 | None |
| `seats` | 260022 | 32 | 16 | 259,797 | None |
| `large` | 260023 | 15 | 872 | 84,493 | None |
| `site-night` | 260031 | 2 | 40 | 392,911 | Others go on (3): 2345 |
| `nights` | 260032 | 8 | 30 | 425,462 | None |
| `deltas` | 260033 | 14 | 10 | 661,219 | The record shows something (1): no run finished after a restore from an image, so it is no evidence on images |
| `drivers` | 260034 | 24 | 36 | 372,391 | None |
| `two-disks` | 260035 | 6 | 43 | 506,693 | None |
| `campaign` | 260036 | 12 | 376 | 4,569 | A run starts and ends once (1): the marks of 2263 |
| `pure` | 260037 | 21 | 27 | 1,704,077 | None |
| `slow` | 260038 | 10 | 42 | 785,972 | A run stands while its slow model starts (1) |
| `backlog` | 260039 | 6 | 232 | 18,401 | A run starts and ends once (1): the marks of 2263 |
| `io` | 260041 | 18 | 56 | 277,761 | None |
| `site-night`, on six free cores | 260031 | 1 | 29 | 254,713 | None |

### At AE

At a load of 0.3 to 0.5, on crowded cores. No finished run had a wrong row, and nothing was lost.

| Plan | Seed | Faults | Runs finished | Rows | Recoveries (from snapshots) | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `images` | 314001 | 24 | 17 | 1,102,203 | 15 (1) |  |
| `pauses` | 314002 | 40 | 73 | 3,977,461 | 59 (2) | paused runs stand, once |
| `files` | 314003 | 29 | 4 | 3,112,785 | 61 (16) |  |
| `audits` | 314004 | 68 | 2 | 2,231,598 | 71 (7) |  |
| `sites` | 314006 | 29 | 68 | 2,888,862 | 50 (0) | paused only when asked, 2 times |
| `restores` | 314007 | 20 | 0 | 6,532,074 | 15 (6) | a run stands while a unit replays from step 0, 2 times; the record shows something, once |
| `archive` | 314008 | 33 | 49 | 1,904,256 | 36 (0) |  |
| `open-loops` | 314009 | 10 | 25 | 2,414,065 | 48 (22) |  |
| `images` | 314011 | 27 | 0 | 1,369,402 | 87 (32) | a run stands while a unit replays from step 0, once; snapshots need their owner's word, once |
| `archive-restores` | 314031 | 17 | 68 | 522,594 | 0 (0) | deleting reaches the archives, 12 times |
| `archive-write-off` | 314032 | 23 | 82 | 510,666 | 0 (0) | deleting reaches the archives, 6 times |
| `teams` | 314034 | 2 | 89 | 390,197 | 0 (0) |  |
| `backlog` | 314035 | 12 | 218 | 18,484 | 195 (0) |  |
| `endings` | 314037 | 38 | 38 | 557,452 | 38 (0) |  |
| `sites` | 314038 | 17 | 49 | 234,243 | 4 (0) |  |
| `retention` | 314039 | 29 | 119 | 342,201 | 12 (0) |  |
| `archive-members` | 314040 | 35 | 112 | 519,732 | 0 (0) |  |
| `seats` | 314042 | 47 | 18 | 383,610 | 36 (1) |  |
| `campaign-restores` | 314044 | 3 | 534 | 6,112 | 45 (0) | a run starts and ends once, 3 times |
| `shares` | 314045 | 14 | 47 | 987,721 | 112 (0) |  |
| `power` | 314046 | 17 | 23 | 144,458 | 17 (0) |  |
| `archive-restores` | 314048 | 17 | 97 | 458,581 | 0 (0) |  |
| `restores` | 314049 | 11 | 4 | 8,437,017 | 5 (3) |  |
| `deltas` | 314050 | 19 | 15 | 752,969 | 8 (0) | the record shows something, once |
| `full` | 314060 | 28 | 53 | 431,236 | 0 (0) |  |

- The rules on pauses broke by 3140, and that on starts by 2263. Deletions waited as the rig never ran `claim-archive`, and held with it (314048).
- "Snapshots need their owner's word" looks like a stand-in, which that copy of the judge did not know. Its record cannot prove that.
- Records that finished no run show nothing: 314007, 314011 and `flawed` 314041. Nor do 314005, 314010 and 314047, which faults of the rig spoilt.
- The tester's own checker, with random graphs and its own plain loop, held on 13 seeds: through faults, pauses, upgrades from 7361b0ec and restores.

### At AF

25 records, with 379 faults, 554 finished runs and 18,571,888 rows compared. No row was wrong, and nothing was lost.
Each had 30 to 45 s of faults at a load of 0.3, on seven cores that other fleets shared. So they say little about how soon runs recover.

| Plan | Seed | Commit | Faults | Runs finished | Rows | Recoveries (from snapshots) | Rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `defaults` | 222275 | `5977bb0a` | 14 | 29 | 198,114 | 73 (0) |  |
| `images` | 42375 | `5977bb0a` | 9 | 2 | 568,366 | 33 (0) |  |
| `archive` | 499759 | `3df54954` | 18 | 60 | 1,494,888 | 42 (0) |  |
| `endings` | 42074 | `3df54954` | 25 | 29 | 611,069 | 82 (0) | only lost units are rebuilt, once |
| `flawed` | 760530 | `3df54954` | 12 | 0 | 416,642 | 99 (0) | others go on, 2 times |
| `pauses` | 191736 | `3df54954` | 19 | 44 | 2,764,374 | 52 (0) |  |
| `seats` | 912654 | `3df54954` | 24 | 10 | 312,973 | 54 (0) |  |
| `solver` | 189452 | `3df54954` | 14 | 10 | 1,185,947 | 62 (0) |  |
| `defaults` | 5128 | `0fa2e578` | 27 | 22 | 197,765 | 56 (0) |  |
| `glitches` | 22442 | `0fa2e578` | 19 | 18 | 495,059 | 75 (0) |  |
| `glitches-one` | 937638 | `0fa2e578` | 20 | 20 | 439,553 | 82 (0) |  |
| `images` | 630718 | `0fa2e578` | 17 | 0 | 1,142,347 | 61 (8) |  |
| `power` | 400271 | `0fa2e578` | 12 | 22 | 287,877 | 73 (0) |  |
| `sites` | 409776 | `0fa2e578` | 15 | 49 | 1,020,895 | 19 (0) |  |
| `storm` | 1053 | `0fa2e578` | 25 | 28 | 597,334 | 166 (0) |  |
| `two-disks` | 749764 | `0fa2e578` | 5 | 28 | 194,238 | 0 (0) |  |
| `wipes` | 481285 | `0fa2e578` | 18 | 25 | 276,260 | 76 (0) |  |
| `endings-declared` | 33440 | `a9271077` | 10 | 18 | 564,437 | 70 (0) |  |
| `files` | 348682 | `a9271077` | 10 | 4 | 413,994 | 24 (0) |  |
| `flawed` | 977016 | `a9271077` | 8 | 0 | 208,194 | 312 (0) | others go on (a replay), 2 times; others go on, once |
| `images` | 590277 | `a9271077` | 15 | 4 | 1,394,174 | 58 (10) |  |
| `pauses-odd` | 715058 | `a9271077` | 18 | 52 | 869,387 | 82 (0) | only lost units are rebuilt, once |
| `retention` | 418061 | `a9271077` | 13 | 56 | 252,921 | 6 (0) |  |
| `solver` | 875898 | `a9271077` | 10 | 3 | 807,330 | 49 (0) |  |
| `suppliers` | 473741 | `a9271077` | 2 | 21 | 1,857,750 | 6 (0) |  |

The checker is the independent one that fitted 0.6.0. After the first two records it had these changes. It still caught each of nine answers that were changed on purpose.

- A run with one instance of a model need not save as it goes, but must compute or repeat a step every 5 s. A finished run must have repeated every step.
- Faults include `archive prune`, and two disks that are mislaid and given back. Overrides are gone.
- In `glitches`, one instance gives one wrong value. None of those 34 was served.
- In `solver`, a model-exchange unit with state events is checked against a closed form.

What broke:

- **Others go on.** In `flawed` 760530, an open model replayed from step 0 after a pause, and its run saved nothing for 23 s (4160). For the last 10 s, `held_up` named a sound unit, or nothing.
  In 977016, runs stood for up to 25 s in the same way, on cores so crowded that the recorder waited 28 times as long as it ran.
- **Only lost units are rebuilt.** If a model's error fails a run, another supplier's unit with one instance is listed in `recoveries`, as `stood_in`. A script shows it with no fault. The erring unit is listed too, as another copy takes its step.

Within seconds of all brokers' restart, some runs showed `running` though their supplier had been cut off for 10 s. The manual allows that, and no rule counts it.

These directed checks held:

| Check | Commit | What was done |
| --- | --- | --- |
| `night` | `0fa2e578` | Six runs of 3,000 steps equal `convoy reference`, though a host and a master were killed for good. |
| `exported` | `0fa2e578` | So do three runs of 600 steps with their own solvers, and three of 1,000 with Convoy's. |
| Clocks | `0fa2e578` | So do three runs whose rows follow their clocks, given `--date`. |
| Private values | `0fa2e578` | A start value is not in `models`, statuses, a manifest or the brokers' folders. |
| `recover` | `3df54954`, `a9271077` | Seven runs came over from one broker's disk and one archive, and three went on. All rows equal FMPy's, and deletions held. |

Not checked: upgrades, `give-up`, `vouch`, cuts of single links, full disks, buckets, large batches, five replicas, states of 50 MB, a host that always errs, runs of full length, and separate machines.
Both `flawed` records and `images` 630718 finished no run, so they compare only partial results. Snapshots mostly serve second copies now, which statuses do not show. So no record proves that a flawed state was restored.

### At AG

16 records at `c05d1a26`, with 292 faults, 408 finished runs and 16,811,441 rows compared. No row was wrong, and nothing was lost. Four records broke a lesser rule, five times in all.
The checker is that of AF, run by a tester (a model) who wrote none of the code. Each plan ran once, with 45 s of faults at a load of 0.3, two at a time on six cores.
The recorder waited for a core up to 8.5 times as long as it ran, so these say little about how soon runs recover.

| Plan | Seed | Faults | Runs finished | Rows | Recoveries (from snapshots) | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `archive` | 443372 | 22 | 53 | 1,166,692 | 32 (0) |  |
| `defaults` | 820111 | 25 | 16 | 164,807 | 132 (0) |  |
| `endings` | 20954 | 27 | 23 | 928,906 | 62 (0) | only lost units are rebuilt, once |
| `flawed` | 748000 | 7 | 2 | 183,374 | 111 (0) | others go on, once |
| `glitches` | 16277 | 19 | 17 | 448,759 | 56 (0) |  |
| `images` | 923579 | 15 | 7 | 2,569,186 | 55 (10) | others go on, once |
| `pauses` | 244457 | 24 | 32 | 3,869,773 | 50 (0) |  |
| `power` | 408914 | 12 | 11 | 93,812 | 153 (0) |  |
| `retention` | 430116 | 16 | 74 | 448,243 | 37 (0) |  |
| `seats` | 554674 | 28 | 15 | 501,764 | 36 (0) | stalls name who is in trouble, 2 times |
| `sites` | 11194 | 18 | 45 | 1,457,450 | 32 (0) |  |
| `solver` | 425136 | 22 | 9 | 1,393,007 | 39 (5) |  |
| `storm` | 906750 | 28 | 25 | 657,495 | 94 (0) |  |
| `suppliers` | 514462 | 3 | 17 | 2,138,397 | 5 (0) |  |
| `two-disks` | 971694 | 7 | 35 | 491,640 | 62 (2) |  |
| `wipes` | 873254 | 19 | 27 | 298,136 | 193 (0) |  |

What broke, with causes that were read from statuses, audit logs and the source, and not reproduced:

- **Others go on.** In `flawed`, a run saved nothing for 12 s after the host of an open model was killed. In `images`, a run with a model that is not pure saved nothing for 21 s after its batch was resumed.
  Both fit a replay from step 0 (4160). In the statuses that were read, `held_up` named a unit that was stepping, or nothing, and not the replay.
- **Only lost units are rebuilt.** In `endings`, a unit gave a NaN and another copy took that step, which is listed in `recoveries`. The manual describes that second try, but not among the exceptions for `recoveries`.
  The other half of AF's find is fixed: no record listed a sound unit, nor did that find's script in two tries.
- **Stalls name who is in trouble.** This is new. In `seats`, 0.4 s after all of a supplier's hosts were killed, two runs named their masters in `waiting_for`, as "cut off from rotorwerk, which other brokers hear". They named the supplier 0.2 s later.
  `unheard_suppliers` believes the peers' last heartbeats, which probably still listed it.

In `glitches`, 14 wrong values were planted, and none was served. The directed checks of AF held again: `night`, `exported` with both kinds of solver, clocks, private values and `recover`.

Another tester's reruns found 4220, 4221, 4224, 4240 and 4242 to 4245 fixed. The fixes of 4222 and 4223 have their author's tests, and were not checked here.
[The known issues](../docs/known-issues.md) say what is left of 4225, 4226, 4246, 4247, 4320 and 4322, and give the wait that 4221's fix costs. Those were not tried here, and 4225, 4226 and 4320 can give a wrong row.

Not checked: upgrades, `give-up`, `vouch`, cuts of single links, full disks, buckets, large batches, five replicas, states of 50 MB, a host that always errs, runs of full length, and separate machines.
Nor were the plans `files`, `glitches-one`, `endings-declared` and `pauses-odd`, or a late request that is overtaken. The checker was not tried on changed answers again.

### At AH

22 records at `8eaf8e47`, with 343 faults, 665 finished runs and 12,866,118 rows compared. No row was wrong, and nothing was lost. Three records broke a lesser rule, five times in all.
Each plan ran once, with 45 s of faults at a load of 0.3, four at a time on ten cores. So these say little about how soon runs recover.

The checker of 0.6.0 was fitted again, by a tester (a model) who wrote none of the source. It caught all four changed answers that its trial record allowed. New in it:

- `lockstep-*ms` run exported vehicles with no scouts, several at once, so their loops are lent to native code. FMPy judges four of each plan's six scenarios, and `convoy reference` the others.
- In `errs*`, one of three hosts is pinned to a core on which a pure model always errs. A copy was outvoted in 105 runs.
- `archive` and `retention` prune under faults, and end with a `recover` from two disks and the archives. All 93 runs came over with the right rows.
- Restored copies are counted from the audit logs, so second copies count too. A unit that fails or is outvoted may now be rebuilt.

| Plan | Seed | Faults | Runs finished | Rows | Recoveries (copies restored) | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `archive` | 2449707 | 19 | 55 | 2,288,610 | 21 (0) |  |
| `defaults` | 2449711 | 24 | 19 | 235,748 | 132 (0) |  |
| `endings` | 2449713 | 18 | 26 | 538,619 | 31 (3) |  |
| `errs` | 2449704 | 12 | 64 | 1,004,346 | 200 (0) | stalls name who is in trouble (2) |
| `errs-scouts` | 2449717 | 15 | 59 | 643,587 | 174 (0) | stalls name who is in trouble (2) |
| `files` | 1004821 | 13 | 11 | 842,005 | 60 (14) |  |
| `images` | 2449710 | 14 | 1 | 579,764 | 61 (29) |  |
| `lockstep-0ms` | 2449701 | 11 | 14 | 95,792 | 107 (0) |  |
| `lockstep-20ms` | 2449703 | 10 | 10 | 51,083 | 133 (0) |  |
| `lockstep-2ms` | 2449702 | 9 | 10 | 69,962 | 68 (0) |  |
| `lockstep-own-0ms` | 2449705 | 16 | 13 | 131,722 | 81 (0) |  |
| `lockstep-own-2ms` | 2449706 | 22 | 21 | 101,056 | 57 (0) |  |
| `one-instance` | 2449716 | 21 | 39 | 52,738 | 16 (0) | cancellations hold (1) |
| `pauses` | 2449709 | 12 | 24 | 2,535,559 | 50 (0) |  |
| `pauses-odd` | 1004822 | 22 | 50 | 882,251 | 56 (0) |  |
| `power` | 2449715 | 14 | 18 | 101,690 | 92 (9) |  |
| `retention` | 2449708 | 13 | 84 | 306,659 | 12 (0) |  |
| `seats` | 1004819 | 24 | 12 | 341,295 | 44 (3) |  |
| `sites` | 1004820 | 16 | 60 | 1,324,389 | 22 (0) |  |
| `storm` | 2449712 | 24 | 14 | 264,404 | 89 (0) |  |
| `two-disks` | 2449718 | 6 | 32 | 192,182 | 69 (0) |  |
| `wipes` | 2449714 | 8 | 29 | 282,657 | 94 (0) |  |

What broke, with causes that were read from statuses and logs:

- **Stalls name who is in trouble** (4460). For under half a second, a run showed `stalled`, no `saved_step`, and its own master in `waiting_for`. In the two cases that were read, its rows had just been taken back.
- **Cancellations hold.** A run with one instance of a model showed `running` for 2.5 s after its cancellation. The guarantees allow that, and the rule does not know of it.
- **Only lost units are rebuilt,** in a trial record at `ca1bc54f`. A run had saved nothing, as one host was paused. Its master was killed, and units on sound hosts were listed as recovered.

Directed checks, on real processes:

| What | Tried | Result |
| --- | --- | --- |
| 4246 | Brokers put back in time after a longer retention, `off`, longer `--rows` or a `keep`, in three cases with the change made again | `prune` refused, and `recover` gave all rows, 4 of 4. |
| 4247 | `recover` with a closed model, also twice and from a store of 0.6.0; a dropped closed build; a hidden parameter; lowered seats | All stayed closed. `host move` was not tried. |
| 4225 | 19 kinds of address, on two fleets with other folders, one with scouts and a killed host | The same rows. The reference had them too, in the five that were compared. |
| 4226, 4320, 4322 | A host that always errs, through kills, cuts, drains, takeovers, pauses, cancellations and lowered seats | No wrong row and no failure in 72 runs, while a sound host was up. |
| The limit behind them | All three hosts are down, and the faulty one returns 12 s before the others | **Five of six runs finished with wrong rows.** Each named the unit in a note. With a lead of 3.5 s, one of six failed with wrong rows saved. |
| 4400 | An open model with a watchdog, through a cut or a broker's pause | **Found here:** 543 of 1,001 rows were wrong. The first fix left two such cases. The second held in all, though a chain's run can fail. |
| Random loops | 144 runs at 0, 2 and 20 ms, with models that warn, crash, end or turn open, through 70 faults | All saved rows equal those of the reference of `dac55e54`. |

Not checked: coupling within a band, upgrades, `give-up`, `vouch`, cuts of single links, full disks, buckets, large batches, five replicas, flawed snapshots, states of 50 MB, runs of full length, and separate machines.

### At AI

18 records at `695d32bd`, with 285 faults, 545 finished runs and 9,155,848 rows compared. No row was wrong, and nothing was lost. One rule broke, once.
The checker was that of AH. Each plan ran once, with 45 s of faults at a load of 0.3, nine at a time on 24 cores. A copy was outvoted in 76 runs, and 136 came over in a `recover`.

| Plan | Seed | Faults | Runs finished | Rows | Recoveries (copies restored) | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `archive` | 315307 | 21 | 59 | 1,927,557 | 30 (0) |  |
| `defaults` | 315311 | 18 | 22 | 172,445 | 68 (0) |  |
| `endings` | 315313 | 19 | 18 | 663,913 | 140 (2) |  |
| `errs` | 315304 | 12 | 41 | 516,818 | 213 (0) | no fault fails a run (1) |
| `errs-scouts` | 315317 | 12 | 53 | 507,835 | 124 (0) |  |
| `images` | 315310 | 15 | 6 | 1,023,102 | 50 (13) |  |
| `lockstep-0ms` | 315301 | 10 | 11 | 87,556 | 96 (0) |  |
| `lockstep-20ms` | 315303 | 10 | 13 | 61,182 | 119 (0) |  |
| `lockstep-2ms` | 315302 | 13 | 14 | 80,587 | 69 (0) |  |
| `lockstep-own-0ms` | 315305 | 12 | 12 | 207,287 | 78 (0) |  |
| `lockstep-own-2ms` | 315306 | 18 | 20 | 109,076 | 54 (0) |  |
| `one-instance` | 315316 | 28 | 45 | 48,463 | 16 (0) |  |
| `pauses` | 315309 | 19 | 25 | 2,409,020 | 56 (0) |  |
| `power` | 315315 | 13 | 15 | 175,973 | 78 (0) |  |
| `retention` | 315308 | 19 | 127 | 453,643 | 6 (0) |  |
| `storm` | 315312 | 23 | 17 | 331,918 | 98 (0) |  |
| `two-disks` | 315318 | 5 | 23 | 169,492 | 0 (0) |  |
| `wipes` | 315314 | 18 | 24 | 209,981 | 127 (0) |  |

What broke, with a cause that was read from logs and the source, and not reproduced:

- **No fault fails a run** (G11, S26). A faulty host failed a run, though both sound hosts of its supplier were up by then. The host erred in step 911, the last, and the run kept its 910 saved steps.
  While one sound host was cut off, the other contradicted the faulty one four times. The run was paused and resumed, and the host that had been cut off computed the step.
  The faulty host's replay then differed, and the vote blamed the model. It seems to count the sound host's earlier differences against the model, though they should agree with the new row.
  The vote's code is the same as at AH. This has no bug number and no test yet.

Bug 4460 did not show, but is not fixed. Not checked: what AH left out, its directed checks, and the plans `files`, `pauses-odd`, `seats` and `sites`.

### At AJ and AK

At AK, 10 records with 123 faults, 425 finished runs and 2,702,249 rows compared. At AJ, which differs by one reverted change to how often runs are reviewed, 13 records with 167 faults, 477 finished runs and 8,125,565 rows compared.
No row was wrong, and nothing was lost. Nor was any in 31 records with 430 faults, 2,499 finished runs and 15,004,290 rows compared at `777a3da2` and `d2a991e8`. But directed checks before those found **two ways to a wrong row,** which are fixed.

Each plan below ran once, with 45 s of faults at a load of 0.25 or 0.3, on two or three cores of a busy machine. So these say little about how soon runs recover.
The checker of 0.6.0 was fitted again, by a tester (a model) who wrote none of the source. New in it:

- `branches*`, `coupled` and `waves` run families of scenarios that agree up to some step. They have sums, locals, means, slow units, events, stops, warnings, and models that end or fail at a kept step.
  Clients branch from runs in any state, and then cancel or delete the parent. Batches of one family share their first steps. FMPy computes each scenario from step 0.
- For a coupled run, the inputs come from `convoy reference --inputs`. The checker's own loop takes one only if the manual gives it a band and it lies within that, and FMPy then computes the rows.
  A unit with Convoy's solver has the reference's outputs, so only its inputs are checked independently.
- `waves*` run batches of 18 or 24 loops at 0 to 2 ms. That they met in waves was not measured. `shelves` ends many tiny runs while brokers are wiped and replaced.
- In `*-errs`, one host of three errs. The error can stay hidden in the model's state until long after a kept step.

| Plan | Commit | Seed | Faults | Runs finished | Rows | Branches | Rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `archive` | AK | 59004 | 15 | 17 | 432,038 |  |  |
| `branches` | AK | 332110 | 13 | 20 | 246,419 | 21 | only lost units are rebuilt (15) |
| `branches-archive` | AK | 268751 | 15 | 67 | 219,697 | 49 | only lost units are rebuilt (6) |
| `coupled` | AK | 565592 | 13 | 80 | 126,722 | 62 | only lost units are rebuilt (4) |
| `endings` | AK | 442426 | 16 | 16 | 297,714 |  |  |
| `pauses` | AK | 402324 | 11 | 21 | 764,568 |  |  |
| `shelves` | AK | 587889 | 12 | 172 | 37,333 |  |  |
| `storm` | AK | 32479 | 13 | 19 | 276,643 |  |  |
| `waves-0ms` | AK | 735200 | 9 | 1 | 140,875 |  | others go on (19) |
| `wipes` | AK | 577071 | 6 | 12 | 160,240 |  |  |
| `archive` | AJ | 236962 | 19 | 23 | 406,018 |  |  |
| `branches` | AJ | 889468 | 12 | 27 | 201,927 | 22 |  |
| `branches-archive` | AJ | 706421 | 14 | 33 | 126,806 | 20 | only lost units are rebuilt (7) |
| `branches-errs` | AJ | 934995 | 5 | 49 | 188,723 | 32 |  |
| `coupled` | AJ | 141607 | 16 | 43 | 180,738 | 40 | only lost units are rebuilt (2) |
| `endings` | AJ | 926104 | 16 | 17 | 2,043,323 |  | only lost units are rebuilt (1); runs end (1); stalls end with their faults (2); hosts end empty (26) |
| `images` | AJ | 615613 | 14 | 0 | 930,899 |  |  |
| `pauses` | AJ | 873884 | 15 | 39 | 2,869,925 |  |  |
| `shelves` | AJ | 446365 | 11 | 146 | 39,359 |  |  |
| `storm` | AJ | 195075 | 18 | 19 | 399,465 |  |  |
| `waves` | AJ | 641972 | 10 | 74 | 549,528 | 41 | others go on (2); only lost units are rebuilt (2) |
| `waves-0ms` | AJ | 385296 | 10 | 2 | 156,116 |  |  |
| `wipes` | AJ | 508219 | 7 | 5 | 32,738 |  |  |

What broke, with causes that were read from statuses and audit logs:

- **Only lost units are rebuilt** ([4560](bugs/4560-a-branch-loses-its-inherited-rows-to-a-keeper.md)). A copy replays on a host that kept a state, and the whole run is rebuilt. That also befell a run with `save_at` that was no branch, and branches with no fault in force.
  Not every case has the note that proves it. A branch's units that warned are also rebuilt at a change of master (4660), as the guarantees admit.
  In `endings` at AJ, a second copy stood in for a sound unit of a run that was about to fail, after a change of master. That was not traced.
- **Others go on.** In `waves-0ms` at AK, 19 runs of the first batches took over 5 s to save row 0, on two cores.
  In `waves` at AJ (4664), a host was killed just after it had kept a state. Two runs' new second copies were `starting` until 60 s later, which is how long a copy waits for an upload. That was not reproduced.
- **Runs end, stalls end with their faults, hosts end empty,** in `endings` at AJ. One loop with a single instance of a model was still computing, at 8 steps a second, when the record ended.
  The checker knew only `saved_step` as progress, and so never cancelled it. It was mended before AK. A record of `power` at AJ was stopped unjudged, to make room for AK.

Directed checks, on real processes:

| What | Tried | Result |
| --- | --- | --- |
| [4661](bugs/4661-a-keeper-confirmed-its-own-state.md) | A faulty host keeps a wrong state, which no row of the parent shows | **Found here:** at least four branches finished with wrong rows, and five failed. After the fix, 66 of 66 were right, 26 of 26 at AJ, and 16 of 16 at AK. |
| [4662](votes-by-host.md#when-an-image-carries-a-fault-to-another-host-bug-4662) | No branch. Such a state moves to a sound host as an image, by a kill or a drain | **Found here:** of 27 runs, two finished with wrong rows, and 12 failed. After the fix, 18 of 18 were right, 9 of 9 at AJ, and 6 of 6 at AK. |
| Branches | At, between and after kept steps; at the step in which a model ends; a model that reads the date; a changed file; another company's run | At AJ, all were right or refused. |
| Shared first steps | The first run is cancelled, deleted, paused or fails, or all brokers and a host are killed | At AJ, all 22 were right. |
| A customer's own FMU | Brokers and its host are killed, the client leaves, the file is edited, the batch is paused; a branch and a rerun | At AJ, all were right. No piece of it was on a broker's disk. |
| Upgrade and `recover` | A fleet of 0.6.0 with archived, paused and running runs is upgraded. Each gets a branch. It is then recovered from two disks and an archive, with branches waiting and under way | At AJ, all 18 runs were right, and no `saved_step` fell. |
| `give-up` | Two of five brokers, with ended runs, parents and branches | At AJ, five of 28 runs lost their majority. Each kept its rows, and its successor was right. |
| Exported vehicles | Exact at 2 ms, coupled, and with Convoy's solver, each with a branch, through three faults of brokers | At AJ, all 10 had the bits of `convoy reference`. They had 1,500 steps. |

After brokers were killed, the Python client sometimes printed "Future exception was never retrieved", of a proxy's error. No call raised it.

Not checked: a faulty host that is up alone, or under `[coupling]`; the expiry of kept states; `vouch`; full disks, buckets, five replicas and flawed snapshots; states of 50 MB; runs of full length; and separate machines.
Seats, sites, large batches, the retention and cuts of single links were tried only before AJ.

The tests that were changed since `232cc7e7` were read. Three are looser than before:

- `tests/sim/branches` accepts any number of take-backs with the note of 4560.
- `tests/host/snapshots/test_snapshotting.py` follows the rarer snapshots of crowded hosts, with twice the load.
- `tests/sim/within` counts repeated drafts as progress, so a run that drafts for ever meets the test's time limit, and is not named.

A fourth had dropped the large model from a loop to keep its floor of 5 steps a round. That loop gives 4.92, and has a floor of 4.5 again. The tests of `tune` went with it.

### At AL and AM

No row was wrong, and nothing was lost. All of this ran on one to four cores of a busy machine, so it says little about speed. The tester (a model) wrote none of the source.

Four things were tried for the first time, on real processes, at AL. Every row was compared bit for bit: with FMPy's plain loop, or for the exports with `convoy reference`.

| What | Tried | Result |
| --- | --- | --- |
| A soak | 61 minutes with an archive, of batches whose models leak 100 bytes to 20 kB a step. One run of 180,000 steps leaked 450 MB in each of four instances. A host was killed five times. | All 1,717 runs were right. Agents stayed at 56 to 61 MB, no node had over 35 open files, and the leaked memory came back at the run's end. Brokers grew from under 90 MB to at most 152: see below. |
| Full disks | Each broker, four hosts, the vaults and two archives had an ext4 disk of 150 to 600 MB. In 11 turns of over 24 s, some or all ran out of blocks or inodes, and nodes were killed and started on them. Two models kept their state in files, and ignored errors. | All 58 runs were right, and no `saved_step` fell. Stalls named the brokers or the full disk. Every run saved again within 7 s of there being room, with no operator. Hosts logged tracebacks ([4800](bugs/4800-tracebacks-on-a-hosts-full-disk.md)). |
| Exports at full length | Four vehicles of 180,000 steps at the example's delays: two coupled, and two with Convoy's solver. Hosts, a whole supplier and masters were killed or paused for 3 to 15 s: 8 times for one pair, and 42 for the other. | All four had the reference's bits, and no `saved_step` fell. A pair took at most 11 and 21 minutes on three shared cores. |
| The upgrade, word for word | A deployment of 0.6.0 from `convoy deploy`, with two archives, vaults, a retention, and kept, deleted, failed, paused and running runs. It was stopped by SIGTERM, or by SIGKILL after an earlier restore and override. Then came reruns, a branch, a repeated key, a prune and a restart. | Nothing was lost, twice at AL and once more at AM. The prune removed only the deleted batch. The units' command lines were run without systemd. |

**Brokers' growth in the soak** looked like a leak, at about 1 MB a minute. It is probably the archive's cache of 128 MiB, which had not filled. Two shorter runs, at commits between AL and AM, support that.
With no archive, brokers went from at most 84 MB to 106 over 2,580 runs. With 1.2 GB archived in seven minutes, they took up to 200 MB by the middle, and 175 to 224 at the end. Neither shows a flat line, so a slow leak is not ruled out.

At AM, 13 records had 147 faults, 432 finished runs and 4,239,371 rows compared. Each had 45 s of faults at a load of 0.3, on two cores that the whole test suite used too.

| Plan | Commit | Seed | Faults | Runs finished | Rows | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `branches-archive` | AM | 672328 | 14 | 37 | 193,468 |  |
| `branches-errs` | AM | 972184 | 3 | 12 | 111,711 | others go on (15) |
| `branches` | AM | 45401 | 11 | 21 | 527,392 | a run stands while a unit replays from step 0 (5); others go on (6) |
| `coupled` | AM | 55804 | 11 | 24 | 68,402 |  |
| `endings` | AM | 245832 | 13 | 12 | 345,421 | others go on (1) |
| `images` | AM | 326874 | 7 | 0 | 483,482 | others go on (2) |
| `links` | AM | 604495 | 11 | 11 | 157,518 |  |
| `pauses` | AM | 104336 | 15 | 15 | 1,739,563 |  |
| `shelves` | AM | 90546 | 13 | 227 | 54,035 |  |
| `solo-links` | AM | 300726 | 2 | 0 | 13,526 |  |
| `storm` | AM | 885854 | 17 | 10 | 261,193 |  |
| `waves` | AM | 279795 | 11 | 50 | 118,801 |  |
| `wipes` | AM | 262386 | 19 | 13 | 164,859 |  |

"Only lost units are rebuilt" broke in 7 of 23 records at AJ and AK, and in none here. "Others go on" broke in four:

- In `branches`, runs saved nothing for up to 40 s after the faults had ended, in a record in which 29 branches replayed. Statuses that gave a reason showed second copies that were replaying. Whether [trails](trails.md) make more of those was not measured.
- In `branches-errs`, runs stood for up to 58 s during votes, with all sound nodes on one core. In the run that was traced, a copy got 0.04 s of CPU in 15 s.
- In `images`, two runs stood for up to 24 s after a pause. In the one that was traced, a copy was restored, dismissed at once, and replaced by one from step 0, as trails can require.
- In `endings`, one run computed on but saved nothing for 44 s, until it was cancelled. Its model with a shared path had a single instance, for which the manual admits that.

Directed checks, at AM unless a row says otherwise:

| What | Tried | Result |
| --- | --- | --- |
| 4820, 4661, 4662 | One host of three errs, which shows thousands of steps later. Its states travel by branches, drains, kills and pauses. | All 90 runs were right at `23c092ac`, and 16 at AM. With half of the kept states removed, 24 were at `5d0af33e`. |
| The same, at random | Such runs and branches, with hosts killed or paused in turn | All 14 were right at `d3fe2159`. A first try, with costlier models at `23c092ac`, was stopped unjudged after 150 s of votes on one core. |
| 4560 | 40 branches of one parent, with no fault | None replayed or lost its inherited rows. |
| 4660 | The master is killed while a branch with warnings replays, twice | No unit was rebuilt, and the count and first step were right. |
| 4664 | A host is killed while states are being kept, three times | No run stood for over 2.9 s. That a kill hit an upload was not proved. |
| 4520 | `host replay` of an archived coupled run that had failed | It reached the failing step. |
| 4470, 4721 | A report of 5,000 waiting runs, by the batch's name; a check of an input | It took 5.5 s, with the right parameters. The refusal named the output that feeds the input. |
| 4501 | `give-up` of two of five brokers, and then a restart of a third | Nine of 28 runs lost their majority. Each kept its rows, and its successor was right. The moment in which a keeper is alone was not forced. |
| Scouts that leak | Six loops of models that leak and switch buffers, three of them coupled and two with a costly unit, under faults | All were right, at `23c092ac` and at AM. |
| Branches, shared first steps, a customer's own FMU | As at AJ | All were right or refused. |
| Upgrade, then `recover`; short exports | As at AJ | All 31 and all 10 comparisons were right. |

At AJ and AK, the check that was meant to remove a sound host's kept state removed no file. It now does.

Not checked: the fixes of 4720, 4840 and 4842; a link whose failure makes the directory move; a leak that exhausts a machine; a broker's own rows filling its disk; a faulty host that is up alone, or under `[coupling]`;
seats, sites, the retention, `vouch`, buckets, five replicas and separate machines.

The assertions that were changed or removed from AL to AM were read. Two are looser than before:

- `tests/master/test_scouts_fleet.py` no longer needs a failed window of the model that spins.
- `tests/host/test_supplier_fleet.py` accepts a last recovery by a copy that stood in, from any step. It still needs a restore in the audit log.

The coupling's `version` rose to 3 while the digest that `tests/within/test_models.py` pins stayed the same, so that test does not cover the rule that changed.

### At AN

AN's source differs from AM's by one fix, to how a kept state is fetched. In a shorter check under the same conditions, 5 records had 71 faults, 749 finished runs and 802,668 rows compared. No row was wrong, and nothing was lost.

| Plan | Commit | Seed | Faults | Runs finished | Rows | Rules broken |
| --- | --- | --- | --- | --- | --- | --- |
| `branches-archive` | AN | 487851 | 15 | 20 | 134,923 |  |
| `coupled` | AN | 940288 | 12 | 48 | 127,877 |  |
| `large` | AN | 514317 | 15 | 624 | 56,418 | others go on (318) |
| `storm` | AN | 681625 | 20 | 15 | 227,197 | others go on (1) |
| `waves` | AN | 576625 | 9 | 42 | 256,253 |  |

"Others go on" broke where runs were slow to save row 0: once in `storm`, and in `large`, whose batches of 600 had two cores. There a run stood for up to 17 s. An earlier record of `large`, before AJ, broke no rule, and the difference was not traced.

The upgrade by the changelog's steps, `recover`, branches, shared first steps and a customer's own FMU were tried again, and all 87 comparisons were right.
Counting restores after pauses found [4801](bugs/4801-a-pause-can-cost-a-pure-unit-a-replay.md), which costs time.

## The search for leaks

A review of 7361b0ec noted, as K52, that customers' machines and the wire had never been searched for binaries or states (B8, B9). A tester did so once, at AC, and found no leak.

Random marks were put in a model's binary, FMU file, resources, description, heap, freed heap, globals, stack, saved state, own file, printed text and environment, and in an unpublished output and parameter.
Loops with scouts ran through three kills of hosts, a broker's kill, a pause and a drain, with restores from images and from saved states. Other runs erred, crashed, gave NaN or warned.
Hosts and the customer dialled through an inspecting proxy, which wrote down every message. These places were searched, also inside Zstandard, ZIP and blocks of rows:

| Place | MB |
| --- | --- |
| Brokers' memory | 549 |
| Brokers' folders | 28 |
| A customer's memory | 40 |
| That customer's folder | 48 |
| Answers of `/v1` | 7 |
| The archive | 3 |
| Hosts' and the customer's wire, decrypted | 31 |

The same search found the marks where they belong, in the vault and on hosts. In a control that published the output and the parameter, it found at least one of them in each place above.

The dashboard and the wire between brokers were not searched, and memory was read at two moments only. What is computed from a model, as scouts' linear models are (2423), bears no mark.
The script is no part of the project. Of K52's other gaps, R19 now has an independent check, and [the rig's](../docs/testing.md#the-rig) remain.

## The scripts

All 159 scripts of bugs 1 to 118 were run at A, B or C, and 149 passed at once. Models were given `shared_paths` for their marker files. These did not pass:

| Bug | What was seen | At fault |
| --- | --- | --- |
| 95, a wide run's recovery | A broker passed 2 GB, with no fault too (B). At E it needed more than its 120 s. With more time it passes at F, in 257 MB. | Convoy: bug 282 |
| 115 | `check` says nothing of scouts that a model loses later (B). | Convoy: open |
| 117 | Two whole brokers of three wait for the third (B). | Convoy: open |
| 111, a slow start | It counted the second computation as another start. Allowing that one, it passes (C). | The script |
| 101 | Its first run fills the host's one core, so the next is queued, as at `86f7b32`. With four cores it passes (C). | The script |
| 93 | The run had ended before the fault. It passes with a longer run (C). | The script |
| 87 | It waits for 1,120 MB of rows that have run ahead, and got under 1,080 (B, D). Waiting for 840 MB, it passes (E). | The script |
| 6, 95 (600 runs), 96 (4,000 runs) | Out of time on overloaded cores. Each passes with more time (C, D); in one try of three, the 4,000 runs' submission got no answer. | Time limits |

Of the scripts of later bugs, 26 were run at C or D. Those of 177, 239 and 245 fail, as their entries admit. That of 173 ran out of time while its run was being computed again.

At H, the 75 scripts of bugs 1 to 28, 74, 84, 85, 97, 98 and 107 to 114 were run again. All passed but one of 97, on crowded cores: bug 438.

At K, 84 further scripts were run on crowded cores, and 75 passed. These did not:

| Bug | What was seen | At fault |
| --- | --- | --- |
| 115, 117 | As above. | Convoy: open |
| 86 | All runs finished and no unit was rebuilt, but five looks showed a stall. It passes at L. | Crowded cores |
| 53 | Its control got the old build just after a restart, probably while the new one was probed. It passes at L. | Probably the script |
| 88 | Its 50 s end during the second computation (K, L). It passes with 100 s (L). | Time limits |
| 101 | As above, also without its fault (L). It passes if the host offers four cores (L). | The script |
| 87 | It got 1,036 MB ahead, as above. It was not run again. | The script |
| 95 (600 runs, and a wide run's recovery) | Out of time, as above. They were not run again. | Time limits |

At `114000d`, within L, all 52 tests that were then expected to fail did fail.

At `a180e18`, between M and N, all 159 scripts of bugs 1 to 118 were run again, and 154 passed. Models had `shared_paths`. Eight scripts had been adapted, in their files' paths, their faults, a model's hidden state, what they print, or to allow the second computation's start. These did not pass:

| Bug | What was seen | At fault |
| --- | --- | --- |
| 115, 117 | As above. | Convoy: open |
| 87 | It got 1,045 MB ahead, as above. | The script |
| 88 | Its time ended during the second computation, as above. | Time limits |
| 101 | Its second run stayed queued, as above. | The script |

At O, 46 scripts were run again, and 43 passed. The others were 117, and those of 111 and 87, for the reasons above.

At AD, all 64 scripts of the review of 7361b0ec were run, four at a time on eight cores, and 61 passed. These did not:

| Bug | What was seen | At fault |
| --- | --- | --- |
| 2070 | A Windows FMU with incomplete sources fails. | Convoy: open |
| 2003 | It waits for the trial's retention to delete the batch, which the fix forbids. Without that demand it passes, and the kept batch has all its files. | The script |
| 2056 | The run stalls as before, on [an imitation that no real kernel matches](bugs/2056-a-stall-on-an-imitated-old-kernel.md). No real one of that age was tried. | The script |

All but those of 2003 and 2056 were run again at `9f0296fa`, with the same results. So were 22 at `26130142`, and they passed.
