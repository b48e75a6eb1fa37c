# The size of the source, and the time of the tests

**Problem.** Before 0.6.0 the source had 80,650 lines of Python, for a cap of 70,000. Release 0.5.0 had 64,100. No released feature was to go, and no line was to be squeezed.

**Result.** We missed the cap by all of the difference. The lines are features, and next to none of them is dead or repeated.

## Where the lines are

Of the 80,650, 54,850 are code, 13,470 are blank, 6,330 are imports, 5,540 are docstrings and 470 are comments.

| Package | Lines | Package | Lines |
| --- | --- | --- | --- |
| `broker` | 13,310 | `cli` | 3,600 |
| `scenario` | 10,740 | `fleet` | 3,060 |
| `host` | 9,120 | `checker` | 2,220 |
| `master` | 8,490 | `web` | 1,820 |
| `fmi` | 8,050 | `examples` | 1,630 |
| `wire` | 6,280 | `vault`, `objects` | 1,230 |
| `client` | 5,940 | `reference`, `judge` and the rest | 1,480 |
| `log` | 3,690 | | |

## What we looked for

| For | How | Found |
| --- | --- | --- |
| Dead code | `vulture`, and then mypy's types, since a common name hides a dead method | Nothing but commands, callbacks, the public API, and fields that C or the dashboard reads. |
| Options that only tests use | Parameters that no call in the source gives | About ten, mostly clocks and time limits. They stay. |
| Repeated logic | Equal runs of lines; functions with like tokens; equal expressions under other names | Writing a draft and renaming it, in eight places. Sixteen statements of one to three lines that stand twice. |
| Plumbing that a library has | Reading most of `host`, and parts of `fmi`, `broker`, `cli`, `fleet` and `wire/link`: about a fifth of the source | None. HTTP, WebSockets, proxies, S3, metrics and the file formats already use libraries. |
| Switches that are off for good | Every comment on a switch | None. Each is an owner's or an operator's choice. |
| Mechanisms that were replaced | The journal's pages on the newer ones | Each older one still has a job. Saved states serve the models that can have no image. Workers that are processes serve those that can have no runner. Hosts count seats because only they can enforce a limit. |
| Code for old programs or peers | Every mention of an earlier release | None. A few hundred lines read what those releases stored, which must still open. |

## What changed

- `file_io.py` writes a whole file, for those eight places. The vault's store keeps its own, as it works on folders' descriptors and follows no link. Bearer tokens and a child's frames are read in one place each.
- The directory, the agent and the requests were over 500 lines each, and are now split by their jobs. Sheets and units of measure have folders. The time limits of seats stand together.
- About forty classes had kept coined names when their files got plain ones. Older pages of this journal still use [those](#old-names).

**Our wrong guess** was that merging would save some hundreds of lines. It saved a few dozen, and the new files' imports and docstrings cost more than that.

**What went wrong.** Renaming by whole words changed PythonFMU's `register_variable` in a test's model, and missed an import in another test. mypy reads neither. Comparing each file's names and strings before and after showed no others.

## What 70,000 would cost

All of these together come to about 11,300 lines, which would just reach it. The counts are of whole files, so each would take a little more along.

| To drop | Lines | Users would lose |
| --- | --- | --- |
| Chaos runs and their checker | 3,470 | Checking the promises on their own machines. |
| `convoy tune` | 1,630 | The only measured way to speed up loops of adaptive solvers. |
| The dashboard | 1,530 | Every view in a browser. Plain HTTP, with 510 more, rests on it. |
| MDF, MATLAB and Excel files | 1,520 | Tables and sweeps from anything but CSV. |
| SSP import | 1,450 | Their existing system descriptions. |
| Forecasts | 850 | `explain`, and the time that is left. |
| The archive | 840 | Results beyond the brokers' disks. |

Only `tune`, MATLAB files, plain HTTP and the archive were never released. Fleets, examples and chaos, at 6,800 lines, could be a second distribution. That would lower the count and leave as much to maintain, so we did not.

## A second look, for 0.7.0

The aim was 88,000 lines, from 90,044, with no documented behaviour lost. **Merging found a few dozen lines again,** and the packages' new explanations cost more.

| Tried | Result |
| --- | --- |
| `vulture`, and mypy's types for attributes that nothing reads | One method, one constant and two attributes. |
| Equal runs of lines, and functions with like syntax trees | Only signatures, imports and the checker's deliberate second opinion. |
| Reading `client`, `web`, most of `cli`, and the broker's `runs` and `upkeep`: about 15,000 lines | The end of an unled run, the double survey of logs, the options of `result`, and a second LRU cache were each written twice. A wait for confirmed rows had no case left. |
| Code for older programs in those packages and in `scenario` | All that is left reads stored data: overrides in old directories, and the units and numbers of old plans. |
| pyelftools 0.33 for `fmi/package/elf.py` | Rejected. It read the same symbols and as many relocations, but took 155 to 226 ms for libc against 5 to 7, and 357 to 445 ms for libstdc++ against 11 to 17 (CPU time, three turns), and 45 ms to import. It edits nothing, so our patches would still need the offsets. |
| `pyarrow.csv` for sheets | Rejected. The standard `csv` already splits the cells, and our lines find the header and what is ambiguous. pyarrow refuses a short row and `1, "x,y"`. It reads `"x"y` as `xy`, and an unclosed quote as one cell with all later rows, with no error. |

So only a feature can pay for a feature. `convoy tune` (1,850 lines) and raw CAN frames (470) are the largest that could go. Negotiating capabilities has an empty set today, but without it every new field would make all companies upgrade together.

## A third look, at the end of 0.7.0

The aims were 88,000 lines of Python and 13,000 of C. **We missed them by 8,300 and 1,800.** `convoy tune` went, and five features came. These counts are of `de565080`, by `wc -l`. A quarter of the Python is blank lines and imports.

| Package | Python | At 0.6.0 | C | At 0.6.0 |
| --- | --- | --- | --- | --- |
| `broker` | 17,760 | 16,640 | | |
| `scenario` | 14,110 | 12,390 | | |
| `master` | 11,590 | 9,420 | 1,580 | 1,260 |
| `host` | 10,610 | 9,840 | 810 | 350 |
| `fmi` | 9,250 | 8,650 | 8,830 | 7,090 |
| `wire` | 6,710 | 6,740 | 1,100 | 920 |
| `client`, `cli`, `web` | 11,380 | 12,030 | | |
| `log` | 3,630 | 3,760 | | |
| `fleet`, `checker`, `examples` | 7,560 | 7,120 | 1,730 | 1,730 |
| `within` | 230 | | 680 | |
| The rest | 3,490 | 3,060 | 50 | 50 |
| All | 96,310 | 89,660 | 14,780 | 11,400 |

| We looked for | How | Found |
| --- | --- | --- |
| Attributes and methods that nothing reads, and structs that nothing builds | mypy's type of every expression | `Stage.reach`. The other candidates that we followed up are decoded, unpacked as tuples, shown as JSON, read by C, or the public API. |
| Names and modules that nothing imports | Syntax trees | One function and one logger. |
| C that nothing calls, and commands that Python never sends | Counting names | None. |
| Logic that stands twice | Equal runs of four lines; equal bodies under other names | One download in the vault. The rest is imports and signatures. |
| What only tests use | The same searches | About 60 lines, which stay: the validators that the simulators call, three small accessors, and a closed form that the manual names. |
| Code for older programs | Every mention of a release | None. Each reads what that release stored. |

That saved about 20 lines. Splitting four files of over 500 lines by their jobs, and explaining the larger packages, cost about 200.
`master/run.py`, `host/copy.py` and two files of `master/copies` are still over 500. Later mends added another 450 lines of Python.

So the aims can be met only by dropping features. These counts are of whole files, and each would take a little more along.

| To drop | Python | C | Users would lose |
| --- | --- | --- | --- |
| Chaos runs and their checker | 3,580 | | Checking the promises on their own machines. |
| The archive | 1,750 | | Results beyond the brokers' disks. |
| MDF, MATLAB and Excel input, and MAT output | 1,730 | | Tables from anything but CSV. Raw CAN frames are 480 of these. |
| The examples | 1,640 | 1,370 | The demo and the tutorial. |
| The dashboard | 1,640 | | Every view in a browser. |
| SSP import | 1,610 | | Their existing system descriptions. |
| Coupling within a band | 1,190 | 680 | The only quick night with adaptive solvers. |
| Branches | 1,080 | | Cheap what-ifs. |
| Convoy's solver | | 980 | Model-exchange FMUs. |

Python's aim takes four of these, such as chaos, the other file formats, the examples and SSP. That of C takes the examples and one more.
A second distribution for `fleet`, `checker` and `examples` would leave 88,750 and 13,050, and as much to maintain. We did none of this.

## The time of the tests

Since changed: see [steady tests](steady-tests.md).

CI took 25 of its 30 minutes on 32 cores: 16.4 for `make test`, 3 for the heavy tests and 2.3 for the benchmarks' smoke test.

- `make test` is about 9,000 s of tests. Some 350 tests of 5 s or more take most of that, nearly all on real fleets or in simulators. We took this from the creation times of their folders.
- A simulated story takes 2 to 3 s, and its profile is flat: no function has 2% of the time, and collecting garbage has 2.5%. Only fewer seeds would help, which would weaken it.
- We suspected fleets that each test process starts again for one file. Few are started twice.

So no test changed. But nine processes left most cores idle, as a simulator uses one and a fleet mostly waits. Sixteen took 623 s, where nine took 983 s.
`make test` now starts twelve, as fault tests need some slack. That should take about 13 minutes, which we did not time.

## Old names

| Was | Is | Was | Is |
| --- | --- | --- | --- |
| Tenant | `HostedCopy` | Desk | `Dispatcher` |
| Nursery | `Supervisor`, and the fork server | Held | `LocalRuns` |
| Rulebook | `PolicyWatcher` | Probation | `StartupCheck` |
| Shelf | `ModelStore`, `NoteStore` | Register | `Identities` |
| Depot | `VaultSync` | Stock, Room | `DiskBudget`, `MemoryBudget` |
| Workshop | `PreparerPool` | Rehoming | `Rereplication` |
| Household | `UnitProcesses` | Crew | `CopySupervisor` |
| Ensemble | `SplitGroup` | Tenure | `Leadership` |
| Footing | `HostLibraries`, `StartupState` | Hindsight | `StopHistory` |
