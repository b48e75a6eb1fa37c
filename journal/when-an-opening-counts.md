# When an opening counts

## The problem

A unit that turns open at step k starts again on its host's clock. `convoy reference` meets that step only if no stop or failure comes first. In a run the unit may be far ahead of the others, so the master cannot tell yet.
Three fixes tried to guess. Each was right for some runs, and wrong for others.

| Tried | What went wrong |
| --- | --- |
| It counts at once | A stop or a failure before k got rows on the wrong clock (bugs 5056 and 5369). |
| Save the rows before k, and then count it | The replay contradicted saved rows, and sound runs failed (5368). |
| Keep those rows in memory for 10 s, and begin the whole run again | A slow neighbour outlasted that (5582 and 5585). A chain of 16 that turn open took 37 s (5583), and the step of a failure was a race (5584). |

## The rule

**The run goes on to step k as if the unit had failed there, and stores its rows only as drafts.** If a stop or a failure ends it sooner, on rows that two copies have given, they are saved. Otherwise the group's votes are withdrawn, and two new copies replay them on the new clock.
If the first of those gives another row, all unsaved rows are taken back, as a branch's inherited ones are. `master/copies/openings.py` has it, and `tests/master/test_many_openings.py` tries it with several units, failures, stops and faults.

| Choice | Taken | Not taken |
| --- | --- | --- |
| What the log has | The step up to which rows are held. A new master meets the opening again by itself. | The opening. It may have come of a scout's wrong row, and would need undoing. |
| What other groups must have done | Earlier ones have taken step k, and two copies have given all that feeds the unit. In a run with a stop, they have given every other group's rows before k ([5980](bugs/5980-a-wrong-row-hid-a-stop.md)). | One copy's word. A faulty host's row then turned its reader open for good ([5902](bugs/5902-a-wrong-row-turned-its-reader-open.md)). |
| A run that stands at k - 1 | It does not count as computed. | Treating it like a failing run. Groups with one seat would give it to their second copies. |
| A replay that differs | No vote. The rows have none. | A vote, which takes a third replay, can bar a sound host, and is allowed only once for a step. |
| Replaying before the others have come | No. | It would overlap the waits. But a stop may fire on one clock alone, so the master would have to undo a clock as well as rows. |

## What it costs

| On a fleet, with 60 ms round trips | Counted at once | Kept in memory | Drafts, on one copy's word | Now |
| --- | --- | --- | --- | --- |
| A chain of 16 that turn open at step 50 | 11 s | 37 s | 16 s | 47 s |
| A chain of 12, behind a loop, that do so at step 4,000 | 15 s | 41 s | 18 s | 38 s |

Each figure is one run, beside other work. Each hop of a chain waits for an open model's second copy, which is a second or two behind. We took that over wrong rows.
Groups that turn open replay one after another, since each may fail in a step before the next one's opening. And no row is saved from when an opening is met until the slowest unit has reached it.

## What is left

Rows that were saved before any copy met the opening cannot be taken back. If the new clock changes one, the run fails and says so. Only saving nothing before the last step would avoid that.

An opening can still come of a host's error in the unit's own group, or in a producer that may have only one instance. Neither has a second copy's word by then. Nor does a run with no stop wait for the groups that do not feed the unit, so a wrong row there can hide an earlier failure.
