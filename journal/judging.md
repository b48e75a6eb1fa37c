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
three would triple the cost of every night to speed up a rare morning. Runs without checks or figures are not followed, so
they cost nothing, and no judge starts for them.

The judge and the dashboard's analyst share their plumbing, `wire/errands.py`, but not a process: under one GIL, a long
report would stall every page.

## Meanings that could have gone the other way

- A check that saw no row does not pass. A run that a stop ends before the span would otherwise look tested.
- JUnit has a case for each run, not each check, so that a run with no checks that crashed is still red.
- `rerun --failed` leaves out runs that broke a limit, unless the models may have changed: the bits would be the same.

## Each command's time

`python -m bench morning` times the tutorial's commands, at `5f60dc2` on 8 cores of the shared machine. Each
run has three checks and four figures, and three verdicts were compared with their rows.

| | 12 runs of 3,000 steps | `--streamed --runs 400 --steps 180000 --no-rerun` |
| --- | --- | --- |
| `check` | 0.35 s | 1.5 s |
| `submit`, and then the runs | 0.35 s, 5.1 s | 1.4 s, 411 s |
| `report`, as the last run ends; the target is 5 s | 0.28 s | 0.69 s |
| Again, as JSON, XML, CSV or HTML | 0.25 to 0.28 s | 0.40 to 0.72 s |
| As Parquet | 0.64 s | 0.80 s |
| `report --checks`, with a new limit and a new signal | 0.38 s | 1.6 s |
| `report` with no notes, as for runs that were submitted without checks | 0.26 s | **19 s** |
| `rerun --failed`, with none | 0.21 s | 0.23 s |
| `rerun --wait` | 5.4 s | Not run |
| `compare` with tolerances: the batch and its rerun | 0.38 s | Not run |
| Two runs that differ | 0.32 s | 0.63 s |
| The slowest answer to a small request during a report | 6 ms | 41 ms |

The full night's vehicles have their loops opened, so its rows lie in larger records than a real night's. That flatters the two reports that read rows.
