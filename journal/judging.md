# Judging a night in five seconds

A full night is 72 million rows, and the report may take 5 s. It may not send the rows to the client, or hold up a broker's
steps. The figures are from `python -m bench morning --streamed --runs 400 --steps 180000`, with three brokers and all
hosts on 8 cores of a busy machine: 21 signals in the first run, and 3.4 GB on each broker.

| Option | A full night | |
| --- | --- | --- |
| Read every row when asked, in a child of each broker | 22 and 19 s | It is the path for runs without notes, so it is measured. |
| Judge while rows are saved, and keep the results | Not run alone | A changed limit would cost those 20 s again. |
| Also keep each signal's extremes and sums for every 4,096 rows | 0.7 s as the last run ends, and 1.2 and 1.6 s with changed checks | Chosen. |
| Judge in the master, and save the verdict in the log | Not built | It puts numpy on the steps' path, must survive takeovers, and an ended log takes no new verdict. |
| Let the child read the SQLite file | Not built | It would need the log's knowledge of what is saved, repaired and confirmed, a second time. |

Reading on demand was ruled out on paper first: at 0.5 kB a step on three disks, a real night has 12 GB to checksum and
decompress. The measurement agrees, and is the kind case, since a real night saves a few dozen to a few hundred rows a
record, and this one up to thousands.

My first benchmark timed the report after `submit --wait`, and got 0.5 s. But that wait asks for the verdicts itself, so it would have
hidden any backlog. It now waits on status alone.

A page of 256 kB looked like a bound on the broker's turn. It takes 1 ms with 27 rows of 29 values a record, but 15 ms with 8 rows of
2 values, as a slow run saves them: a record costs 8 µs however small. So pages are also held to about 128 records.

## One fold for everything

A check and a figure are the same fold over stretches of rows. A stretch offers its summary first, and its rows only on
request. A check needs the rows only where a limit lies between the stretch's extremes and it has not failed yet, or where its
span ends. So the quick path is no second implementation, and one property test holds both to a plain loop, through series
of questions that reuse each other's notes.

Stretches begin at multiples of 4,096 steps. Records are cut by the clock, so sums over records would differ in their last
bits between two runs with equal rows, and a figure would seem to have moved.

## Notes are a cache

Saved rows never change, so notes cannot be stale, and need neither replication nor fsync. The asker names the last step that
counts, taken from status. The first design had the judge note that a run had ended; an operator's override can undo an end,
and that note would then have been wrong.

Only one of a run's three replicas follows it. With that broker down, its share is read again from the rows. Following on all
three would triple the cost of every night to speed up a rare morning.

The judge and the dashboard's analyst share their plumbing, `wire/errands.py`, but not a process: under one GIL, a long
report would stall every page.

## Meanings that could have gone the other way

- A check that saw no row does not pass. A run that a stop ends before the span would otherwise look tested.
- JUnit has a case for each run, not each check, so that a run with no checks that crashed is still red.
- `rerun --failed` leaves out runs that broke a limit, unless the models may have changed: the bits would be the same.

## Checks that come after the night

At first a run without checks was never noted, so its first `report --checks` read every row: 19 s. A profile of one run (180,000
rows of 22 values, 48 ms) showed no single culprit: undoing the shuffle 14 ms, zstd 12, summaries 13, and turning rows into columns 9.
Three judges of 133 runs each would need 6 s even if the rows came free, and the brokers spend another 21 CPU-seconds fetching them.
So the reading has to be done before the question.

| Option | Costs a night | |
| --- | --- | --- |
| Follow such runs in strides, like those with checks | Not run; a plan and a file of notes loaded 22 times a run | It works while the night needs the CPU most, for checks that may never come. |
| Read each once after its end, one every half second | 30 CPU-seconds in the judges, and about 21 in the brokers: 1% of 8 cores for 548 s | Chosen: 1.6 s. The notes kept up with the runs' ends. |
| Wait until the broker is idle | Not built | A busy cluster would never have notes. |

Runs under 16,384 steps are left out, so a batch of short runs starts no judge. A judge takes 52 MB while it lives. If all runs end
at once, the notes are whole only some 80 s later, and a report before then reads what is missing.

A new `minus` still misses. The extremes of a difference do not follow from those of its two signals, so every row is read.
The judge now decodes only the cells that lack notes or are asked for, which took one run from 43 to 57 ms of CPU down to 20 to 36. The night
went from 31 to 17 s, but part of that is the machine: the report with no notes, which the change does not help, went from 20 to 27 s.
What is left is zstd, which must unpack a whole record, and the way through the broker. Bounding a difference by its signals' extremes
could skip some stretches; it was not built, as two signals that track each other are just where that bound is loose.

I expected the judge's four threads to scale, since numpy, zstd and the shuffle release the GIL. They do not: 16 runs took 74 ms each on one
thread, 49 on two and 61 on four, and other tries on the shared cores ranked them otherwise. The count was left alone.

## Each command's time

`python -m bench morning` on 8 cores of the shared machine. The full nights are `--streamed --runs 400 --steps 180000`, and
both of their columns read the same rows. The machine's load was 140 to 700 for the first, and 70 to 110 for the second.

| Seconds | 12 runs of 3,000 steps, `f17f05e` | Full, `ce295a8` | Full, `f17f05e` |
| --- | --- | --- | --- |
| `submit` without checks, and then the runs | 0.41, 5.9 | 4.6, 548 | |
| `check` | 0.42 | 1.1 | |
| `submit` with checks, and then the runs | 0.80, 5.5 | 1.6, 593 | |
| `report`, as the last run ends; the target is 5 | 0.36 | 0.93 | |
| Again, as JSON, XML, CSV or HTML | 0.32 to 0.38 | 0.66 to 1.2 | 0.50 to 0.62 |
| As Parquet | 0.68 | 2.8 | 1.1 |
| `report --checks`, with a new limit and a new signal | 0.36 | 4.1 | 1.5 |
| On the night without checks | 0.31 | **5.3** | 1.6 |
| The same, with a new `minus` | 0.32 | **31** | **17** |
| `report` with no notes | 0.33 | **20** | **27** |
| `compare` with tolerances: a night with itself | 0.36 | 42 | 43 |
| With the other night | 0.59 | 74 | 94 |
| `rerun --failed`, and then its 1 or 8 runs | 0.31, 1.2 | 0.48, 15 | 0.52, 11 |
| The slowest answer to a small request during a report | 0.016 | 0.14 | 0.055 |

The full night's vehicles have their loops opened, so its rows lie in larger records than a real night's. That flatters the commands that read rows.

## The rules and the notes in full

A value equal to a limit is inside. So is one that misses it only by the rounding of the limit's conversion: under 1e-15 of
it, or 3e-13 K. Beside a Float32, a limit or a table's value counts as the nearest Float32.

`--checks` judges the saved rows by the checks and figures of a scenario, a sweep or a file with nothing else. The dashboard
and `rerun` keep the submitted ones. Tables and constants are always the run's own. If the file defines one that its checks
or figures read, and the run's differs, that run is not judged. A sweep's cases are matched to runs by name.

Where runs give one parameter or constant in different units, its column is converted to the first run's and headed `NAME [unit]`, or else there is a column for each
unit. Different tables with one file name are told apart by their folders or a hash.

| Verdict | Meaning |
| --- | --- |
| `passed` | It finished, perhaps [early](../docs/scenarios.md#ending-early), and every check passed. If it has none, all but JSON say `finished with no checks`. |
| `broke a limit` | A check failed, whether or not the run finished, and even if another check does not fit it. |
| `did not finish` | It failed, was cancelled or is under way. Its figures cover the rows that it has saved. Where over 500 queued or cancelled runs have none, they show no parameters either. |
| `not judged` | It finished before a check's span began, it has not kept a signal that `--checks` names, or its tables are not that file's. |

No row goes to the client. Each broker's *judge*, a process at low priority, follows runs as they are saved. For every
4,096 rows it notes extremes and sums, in `notes/` in the data folder. If a row has at most 256 values, it notes every kept
signal, so a changed check reads few rows. A run with no check or figure is noted after its end, if it has 16,384 steps or more.

Notes are only a cache. Without them, as for a new `minus` or a new signal's plot, a report
[takes longer](figures/before-0.7.0.md#the-evening-and-the-morning) and says the same.
