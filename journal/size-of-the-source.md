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
