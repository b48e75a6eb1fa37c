# 294: A second table ran on the first one's times

**How it showed.** In `time [s],speed,,Elapsed time [s],grade`, the grade ran on the first column's times. Found by a
tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The guard of 214 looked only at the start of a heading, and `time = ...` switched it off.

**Fix.** The first column after an empty one is a rival if it has a unit of time, or `time`, `Zeit` or `elapsed` in its
heading. `time = ...` settles the doubt only up to the nearest empty columns.

With no empty column between the tables, a column whose heading or unit shows a time is now a rival by its values: it
starts with the first table's times, rises in every row, and parts from them by over half a row. A logger's durations
start elsewhere, pause, or keep pace. Tables of different lengths were always refused, for their empty cells.

**Cost.** One table with an empty column before a rising duration is refused. So is a log with a second clock that
drifts by over half a row, until `time = ...` names one.

**Open in 0.5.0.** Second times under a heading that shows no time, as in `time [s],speed,x,grade`: the same bytes
are one log with a distance `x`, which is read rightly today. Likewise second times that start elsewhere, under a heading
such as `GPS time [s]`, with no empty column before it. The manual states the rule.

**Test.** In `tests/scenario/read/tables/test_everyday_files.py`, by this bug's number. One shows what remains, and is expected to fail.
`test_the_same_bytes_are_also_ordinary_files` in `tests/scenario/read/tables/test_everyday_files.py` has the ordinary reading of such a file, which any
fix would have to break.

**Narrowed in 0.6.0,** by [stated inputs](../stated-inputs.md). A table is one block, and uses that block's times; `range` names any other. `time,speed,x,grade` is one block, and so by definition one table.
The test is now in `tests/scenario/read/tables/test_blocks_and_times.py`.

**Closed.** By structure: an unused column may be a second table's times if it rises in every row (two rows may be equal, as in a jump), differs from the table's times, and states no unit
of another kind. Then the scenario must give `time`, and that is the user's statement for the whole block. Only a column that no layout could make such times is exempt: one before the time and all
used columns, or after them all where the time comes first. In a MAT-file any unused vector of that length counts. The cost is one line for a log with a plain `distance` before its speed.

**The last form** was `time,w,v,x`, where `x` holds the times of `v`. A rising column after all used ones is now exempt only if no other numbers stand before the last used one, as in `time,v,distance`:
the first table would then have no values. A wider log with a plain `distance` at its end needs `time`, or a unit in that heading.
