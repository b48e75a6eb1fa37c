# The list of promises

Every promise of the brief and the manual as they stood at 0.4.0, with its latest result. Ids are stable: add rows, and never renumber or weaken one.
A promise is **broken** if any user can make it fail, whether or not a page admits the exception. Numbers are those of [the bugs](bugs).
The checks were made by testers (models) who wrote none of the code. Of 99 promises, 69 held, some in part, and 30 are broken in some part.

| Evidence | Meaning |
| --- | --- |
| A to I | The commit: A is `ecf05cf`, B is `bc8a82f`, C is `b45c2c2`, D is `3218cda`, E is `2b590b3`, F is `ccca5b5`, G is `0568a14`, H is from `63656bb` to `740d02f`, and I is `ff12f18`. A row that names no later one was not checked again. |
| records | Every node is its own process. Concurrent clients write down each request and answer while nodes fail. A checker that shares no code with Convoy then judges the record, with rows from a plain FMPy loop. They are [listed below](#the-records). |
| chaos | `convoy fleet chaos`, the project's own checker. |
| directed | A short test of that promise alone, on a fleet. It ran once. |
| script N | A short script makes the fault of bug N on a fleet, through the commands. Each ran once. For a pass, only its last line was read, which does not always prove that its fault struck. |
| test N | Bug N's test that is expected to fail does fail. Some of these use a simulator, and no fleet. |
| in part | The rest of the promise was not checked. |

Neither the independent checker nor the scripts are part of the project.

## The brief

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| B1 | Step k counts as saved only once every unit has finished it on the outputs of step k-1. | held | records (A to H); scripts 7 (A, B) |
| B2 | Step k counts as saved only once a majority of the run's replicas has stored it. | held | records (A to H); chaos (C, D, E) |
| B3 | Saved steps survive any crash: of brokers, hosts, workers or clients, in any number and order. | held | records (A to H); scripts 1 to 9 (A, B, C). A restore is no crash: see G1 |
| B4 | Every finished run has the same bits as a run with no fault and the same inputs. | **broken**: 12, 241, 301, 303, 347 | their tests: Python's libraries, and another run's solver. Held in records (A to H) and scripts 12 to 22 (H) |
| B5 | No unit ever advances on a stale or missing input, or on one from the wrong step. | **broken**: 24, 464 | test 24: a scout that first differs after the probe. Held in records (A to H) and scripts 7 and 24 (B) |
| B6 | While a supplier is unreachable, its runs pause and report `stalled`. | held | records (A to H); chaos (C, D, E) |
| B7 | A run is refused at submission or runs as asked; it is never degraded in silence. | **broken**: 136, 147, 213, 294, 375 | their tests: input is misread with no word. Held in records (A to H), and scripts 19 and 21 (H) |
| B8 | No model binary reaches a broker's or a customer's machine. | held in part | records (A to H) and chaos (C, D, E): brokers' disks were searched, but not customers' or the wire |
| B9 | No state snapshot or other internal state reaches a broker's or a customer's machine. | held in part | as B8. Brokers do get [linear models](../docs/security.md) of scouted units |
| B10 | No connection is ever opened into a supplier's host, and no host listens. | held | records (B to F) and chaos (C, D, E): no host listened; scripts 81 (A) and 234 (D). A join still greets each address of its invitation |
| B11 | A host that dies late in a run does not force the run to restart from zero. | **broken**: 113 | test 113: with seats, or if the second copy's host dies. Records `restores` (G): 6 runs stood during an audit or a replay. Script 113 passes (H) |
| B12 | Pipelining and batching of steps change no result. | held | records (A to H) |
| B13 | Snapshots do not swamp a supplier's link. | held | directed (G): at most 17.9 of the 20 Mbit/s allowed, as new bytes in a folder vault |
| B14 | One crowded host does not stay the straggler of every run that uses it. | held | directed (G): a host whose agent ran a tenth of the time lost its units in 6 s |

## Answers to clients

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| G1 | `saved_step` is never lower than in an earlier answer, from whichever broker. | **broken**: 251 | test 251: a host of an earlier release that has lost its receipts vouches. Held in records (A to H) and script 8 (H) |
| G2 | A broker that cannot prove `saved_step` shows `null` and `stalled`, and `waiting_for` names the brokers that it lacks. | held | records (A to H); script 117 (B) |
| G3 | Every row of a partial result has the bits of a run with no fault. | **broken**: 20, 241, 464 | test 241: rows from another run's solver are saved. The manual admits wrong saved rows from a model that does not repeat itself. Held in records (A to H) |
| G4 | A result holds the rows up to any `saved_step` shown before, or up to `confirmed_step` where that was shown. | **broken**: 251 | as G1. Held in records (A to H) |
| G5 | A run that was shown `finished`, `failed` or `cancelled` keeps that state and its `saved_step`. | **broken**: 251 | as G1. Held in records (A to H) |
| G6 | A batch is stored whole or not at all, and at most once, however often its request is repeated. | held | records (A to H); chaos (C, D, E) |
| G7 | A refused request (submit, cancel, delete, setting) never takes effect, then or later. | held | records (A to H); chaos (C, D, E) |
| G8 | Once a change is granted, no broker denies it: a batch exists, a deleted run is gone, a cancelled run ends. | **broken**: 251 | as G1. Held in records (A to H) and scripts 6 (H) |
| G9 | An unanswered change never takes effect after a later request about the same batch, key or setting was answered. | held | records `endings` (B) and `late` (G); directed (G), for the retention through paused brokers |
| G10 | A run that `cancel` shows as `stalled` ends when its brokers return; its saved rows stay. | held | records (A to H); script 7 (A) |
| G11 | No fault of a node, link, disk or vault fails a run. | **broken**: 158 | test 158: a licence that is refused for over 10 minutes. Held in records (A to H), and scripts 7, 107 and 108 (H) |
| G12 | Only the units on a lost host or worker are rebuilt; a broker's loss rebuilds none. | held | records (A to H); scripts 111 and 112 (A, B, C). The manual admits two cases in which more is rebuilt, which were not tried |
| G13 | The same `--key` gives the same batch back, or a refusal if scenarios or options differ. | held | records (A to H) |
| G14 | `last` is the asker's own newest batch, from whichever broker. | held | records (A to H); scripts 6 and 58 (B) |
| G15 | `delete` removes only ended runs, and a colleague's only with `--not-mine`. | held | records (A to H); script 232 (C) |
| G16 | `rerun` pins the same builds, and so gives the same bits. | **broken**: 274 | After the update of a library that no probe saw, a rerun still gets other bits, though it now fails and says so. Held in records (A to H) |
| G17 | Retention deletes a batch only that many days after its last run ended, and never once it is off. | held | record `clocks` and script 4 (H); a lone broker's retention across a reboot |
| G18 | Exit status 0 means success; 1 an unfinished run, a broken limit or no answer; 2 a refusal that changed nothing. `--json` prints one document. | held in part | the exit statuses that scripts 6 and 29 to 34 ask for (A, B). `fleet chaos` ended in a traceback at A and B (283), which is fixed |
| G19 | A call raises only `Refused` or `Unavailable`, and ends: 20 s without an answer, or two minutes under `--wait`. | held | records (A to H); directed (G): 21 s for six commands, and 121 s under `--wait`. NumPy's values raised `TypeError` at G, which is fixed (374, 389) |
| G20 | `status` and `batches` name who submitted, cancelled and deleted. | held | records (submitter); chaos (C, D, E) |

## Faults

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| F1 | Every stall but a halt ends by itself once its fault does, and then every run ends. | **broken**: 201, 245, 276, 302, 352, 402, 438 | their tests: stalls for ever. Script 97 failed in 2 of 5 tries (H), which is 438. Every run ended in every record |
| F2 | With a minority of its brokers dead, paused or cut off, a run goes on under another master within seconds. | **broken**: 239, 118, 206 | Script 239 fails (C): a pause beside a dead broker. Tests 118 (C), a takeover beside a stalled disk, and 206 (D), no broker with room. Held in records (A to H), and scripts 152 and 206 (C) |
| F3 | With a majority out, a run stalls, shows no step, and names those brokers. | held | records (A to H); chaos (C, D, E) |
| F4 | After all brokers lose power and return, runs go on with nothing lost. | held | record `power` (C); script 85 (A). With only two of three back, runs wait: script 117 fails (B) |
| F5 | A broker that returns with an empty, old or damaged disk is refilled, and gives no wrong answer meanwhile. | **broken**: 402 | test 402: a backup with a removal that a restore undid. Held in records `wipes` (G), `five` and `members` (H) |
| F6 | If a majority returns with empty or old disks and anything shows a loss, the brokers halt rather than answer wrongly. | **broken**: 251 | test 251. Held in records `two-disks` (G, H) and scripts 8 and 85 (H) |
| F7 | After an accepted loss, each log goes on from its best copy, to the same bits. | held | record `write-off` (C); scripts 3, 85 and 98 (A, B) |
| F8 | A broker whose disk is full, fails or hangs passes for dead, and catches up by itself afterwards. | held | records `full` and `io` (G) |
| F9 | `delete` works on full disks, also on the runs that they stalled; a batch that would not fit is refused. | held | record `full` (G), by the checker's rules; directed (G), for `delete` on full disks |
| F10 | If only the master is cut off from a supplier, its runs name that supplier and have another master within 10 s. | held in part | directed (G): another master after 5.2 to 7.4 s. `waiting_for` names the master, and not the supplier |
| F11 | One-way and partial cuts cost time only. | held | records `links` and `seats-links` (G) |
| F12 | When a worker dies, or a host restarts or is silent for 4 s, its units are rebuilt, and a host that wakes cannot disturb them. | held | records (A to H). At G an agent that froze in a dial lost four units, which is fixed (429) |
| F13 | A stopped worker or a hung model is rebuilt after `hang_timeout_s`; only a second hang in that step fails the run. | held | directed (G): a second hang fails the run. A worker that was stopped between calls took 70 s at G, which is fixed (423) |
| F14 | While one supplier, host or run is in trouble, other runs go on, and new ones are accepted. | **broken**: 111, 118 | Record `slow` (H): runs stood 15 times while their own slow model started; the others went on. `heavy` was clean (G). Test 118 |
| F15 | A model that cannot be instantiated or replayed for a while, as with a busy licence server, stalls its run with the reason and does not fail it. | **broken**: 158 | test 158. Held in records `seats` and `slow`, and script 107 (H) |
| F16 | A model that is slow to start runs, and faults during its start cost time only. | held | record `slow` (B); scripts 111 (A, C) |
| F17 | A vault that is down, emptied or damaged costs a longer replay only. | held | records, with folder vaults; directed (G), with an S3 mock that is down, hangs, damages and is emptied |
| F18 | Brokers can be added, removed and replaced under load and faults, with nothing lost. | held | records `members` (B, F); scripts 1, 2, 84 (B) and 153 (C) |
| F19 | A broker that gets SIGTERM hands its runs over, and no unit is rebuilt. | held | records (A, B) |
| F20 | A drained host's units move with no change of result, and it takes no new ones. | held | records (A to H) |
| F21 | A changed round trip costs time only: no promise depends on clocks or timing. | held | records, for round trips; record `clocks` and scripts 4 and 74 (H) |
| F22 | No node with a sound disk exits or logs an internal error, and no host keeps a unit after the last run. | held | records (A to H); chaos (C, D, E); scripts 5, 89 and 100 (A, B) |
| F23 | A damaged record is never shown, and is repaired from a peer; damaged model files are unpacked again. | held | records (A, B) |
| F24 | After an override, parties that have heard of it refuse the written-off brokers for good. | held | record `write-off` (C); scripts 9 and 231 (C) |
| F25 | A backup restored to a minority loses nothing, and restoring data undoes no revocation. | **broken**: 402 | as F5. Scripts 8 and 74 pass (H) |
| F26 | A run keeps its build and platform, also when the supplier replaces the file and hosts are emptied. | **broken**: 279 | By that bug's fix, a run that has not begun gets another platform once no host has its own. A run that has begun kept its build and platform in records (A to H) |

## What a run means

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| R1 | Rows are those of the plain loop in scenarios.md, with `delay_steps` and `sample_steps`, and values keep their FMI type. | held | records (A to H) |
| R2 | With a `resolution`, an input gets `rint(x / r) * r + 0.0`, with or without scouts and faults; results stay unrounded. | held | record `endings` (B) |
| R3 | `factor`, `offset`, `convert`, `map`, constants and `keep` give the documented values, also in a replay. | held | directed (G), through a replay; scripts 47 to 49 (A, B) |
| R4 | A table's column feeds its value at k * step; a shared table gives the same bits, through faults and deletions of other runs. | **broken**: 147, 213, 294, 375 | their tests. Held in records `tables` (B, C, H) and scripts 36 to 45 (A, B, C) |
| R5 | A stop ends the run at the first row that breaks it, whatever fails on the way; the run is `finished`, with `stopped_by`. | held | records (B); scripts 27 and 35 (A) |
| R6 | With `may_end`, the step in which the model asks to end is the last, whatever fails; nothing after it counts. | held | records (B) |
| R7 | A model's error, NaN, or repeated crash fails that run alone, at the same step every time, naming unit and step. | **broken**: 201, 276, 438 | their tests: a run that can never pass stalls, and does not fail. Held in records (B, G, H), and script 28 (H) |
| R8 | A model that starts with difficulty gets the same start every time: a passing trouble changes no result. | held | script 21 (B) |
| R9 | Units that share a process or a host do not see each other's globals or files. | **broken**: 241 | test 241, for a solver that units share. Scripts 13, 16 and 17 pass (A, B) |
| R10 | A model that does not repeat itself is refused, or fails its run; it never gives a finished run with other bits. | held | scripts 18 to 20 (A, B). Under 20 faults, all 112 runs whose last two rows were random failed, and all 224 sound ones finished (B) |
| R11 | A manifest tells the truth about rows, `partial`, `stopped_by` and builds; its digest is the same whatever failed. | held | records (A to H) |
| R12 | Without `--partial` an unfinished run is refused; a file is written whole or not at all, with the same values in each format. | held in part | records (A to H); scripts 11, 59 and 60 (A, B). The formats were not compared |
| R13 | Checks and figures are exact over every row, whichever broker answers and whatever failed. | **broken**: 136 | test 136: a unit in a constant's name. Held in records (B, C) and script 29 (A) |
| R14 | `passed` is given only to a finished run whose every check passed; `report` and `--wait` exit with 1 otherwise. | **broken**: 136 | as R13, since such a check can pass. Held in records (B, C) and script 6 (B) |
| R15 | `report --checks` judges the saved rows as exactly, and notes are only a cache: lost or stale ones change no verdict. | held | records (B, C); script 30 (B) |
| R16 | `compare` says `identical` only for equal bits, and `--exit-code` follows the tolerances. | held | scripts 31 to 34 (A) |
| R17 | What a host or the brokers cannot run as written (limits, units, wiring) is refused, and `check` refuses what `submit` does. | held in part | script 114 (H), and script 50 (A, B) |

## Scouts, snapshots and seats

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| S1 | Scouts change no bit, and a scout that dies, hangs or gives NaN never fails or stops a run. | **broken**: 118 | test 118: a fork that is kept waiting holds up real steps. No bit changed in records, or in scripts 15 and 94 (A, B) |
| S2 | With `--no-scouts`, or without the owner's leave, no model code sees a guess. | held in part | records and chaos (C, D, E), by status only |
| S3 | A scout can change nothing outside its own memory. | held in part | script 15 (B), for signals only |
| S4 | Rows after a restore are withheld until a replay from step 0 confirms them, and the run does not finish before. | held | record `flawed` (B), with 6 restores; scripts 7 (A, B). Such rows now count as saved only once confirmed |
| S5 | A snapshot that restores wrongly never yields a served row, a verdict or an end that differs from a run with no fault. | held | scripts 7 (A, B); record `flawed` (B), in which no run finished in time |
| S6 | Snapshots are used only for `exact_state` models, and are deleted when the run ends. | held in part | records (A to H): no restore without `exact_state`. The deletion was not checked |
| S7 | A model never has more instances than its `seats`, `instances` or `host_seats`, across all hosts and through faults. | **broken**: 109 | test 109: a host that is cut off. Held in records `seats` (B, D, H), chaos (G) and script 109 (H) |
| S8 | A run that waits for seats is `queued`, holds up no other, and starts once they are free; nothing deadlocks. | **broken**: 424 | test 424: a lowered limit. Two more stalls at G are fixed (420, 422). Held in record `seats` and script 110 (H) |
| S9 | Places go by priority and then by time of submission. | held | chaos (C, D, E) |

## Who sees and may do what

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| T1 | A customer sees and changes only its own company's runs, through any broker and any fault. | held | record `endings` (B), with a second customer |
| T2 | A model is closed until its owner names the customer; hosts enforce that themselves. | held | scripts 76 and 82 (B) |
| T3 | Only published parameters and outputs leave a host; no model description, log or printed text does, even in an error. | **broken**: 175, 252 | their tests: a pinned build that was replaced before the upgrade, or whose hosts have all lost their disks. Held in searches of brokers' disks, and script 77 (B) |
| T4 | A supplier gets only the signals wired to its own units, and learns no other supplier's model. | held in part | directed (G): the model saw only its wired input, and its host's files had nothing of the other supplier. Not the wire |
| T5 | Where a supplier's hosts disagree, the strictest policy holds, also while that host is down. | held | directed (G): with the strict host down, and after all other nodes restarted |
| T6 | A changed policy holds within two seconds; runs that it stops go on once it is undone. | held | directed (G): a narrowing holds after 1.4 s, and a closing after 0.9 s |
| T7 | Each party proves who it is and can do only what its role allows; a viewer changes nothing. | held in part | directed (G): a viewer is refused nine changes, and a customer five. A host's role was not tried |
| T8 | A revocation closes the party's connections and lasts; an invitation works only as often and as long as it says. | held in part | scripts 6 and 74 (H) |
| T9 | No message makes a host give out a file, a binary or a state, or run code that its owner did not install. | held in part | script 73 (B) only |
| T10 | No model is loaded for a run before its audit entry is on the disk. | held | directed (G): no load in 15 s while the audit log could not be written |
| T11 | A malformed or oversized message closes only its own connection. | **broken**: 83 | test 83: a host's message takes many times its size once decoded. For the scripts of 88 to 96, see [below](#the-scripts) |
| T12 | A host asks no metadata service and follows no AWS variable unless its file says so; a folder vault is closed to other users. | held in part | directed (G): no request reached a mock that twelve AWS variables named. A host with no keys was not run |

## Upgrades

| Id | Promise | Result | Evidence |
| --- | --- | --- | --- |
| U1 | Data and runs under way from the previous release survive the upgrade steps; old and new nodes refuse each other and lose nothing. | **broken**: 177 | Script 177 fails (D): a run under way fails if 0.4.0 stepped its model wrongly. Sound runs under way survived two upgrades of a deployed cluster (H), one after a power cut |

## What the checks found

| Commits | Bugs |
| --- | --- |
| A to F | 282: a wide run's second computation took its master to 3.8 GB. 283: a port's lock crashed the chaos. 284: a finished run showed `repeated_step` 0. All are fixed. |
| G | 420, 422 and 424: waits for seats. 423: a stopped worker. 428: a refusal during a probe. 429: a frozen dial. 431 and 432, from its leads. All but 424 are fixed. |
| H | 438, which is open. |
| I | 464, which is open. After I, only the checker changed. |

In `endings-loops` at G, second computations stood for 6 to 13 s just after the machine's disk had stalled. That was not traced, and the record at H did not repeat it.

## The records

Nearly all were made on five to nine cores that other fleets shared, so they are short and have few faults.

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
