# 370: Tables that 0.4.0 read rightly were refused

**How it showed.** A section's title merged across a workbook's row, a rising `t_motor` or `t_motor_degC`, and a time
stamp beside the time. Found by a tester (a model) of the clients.

**Cause.** The fixes for merged cells and for second tables knew too few exceptions.

**Fix.** Such a merged text is a remark. A unit at the end of a name excuses a column, and so does a word such as
`motor` if the column starts elsewhere than the times. A stamp, or the same times in another unit, is the same clock if
it keeps pace within half a row. None of this holds beyond an empty column.

**Open in 0.5.0.** Titles such as `Revision: C` above a plain temperature, or `Cycle time [ms],10` above a plain `time`, are still
refused. Each has the form of a title that does state the column's unit (211, 220), as `Temperatures: C` and
`Time [ms],1` do. Only a longer list of harmless words would tell them apart, and 293 came of such a list. The message
says what to add, and nothing runs wrongly.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number. The last in `tests/scenario/read/tables/test_everyday_files.py`
shows what remains, and is expected to fail.

**Narrowed in 0.6.0,** by [stated inputs](../stated-inputs.md). Titles are not read for columns' units. One that names a unit of time above a plain `time` still needs `time_unit`, by rule.
The test is now in `tests/scenario/read/tables/test_column_units.py`.

**Closed by rule.** A title such as "Duration: 30 min" above a plain `time` needs `time_unit`. It has the form of "Time: 10 ms", which 0.5.0 refused, and must not be misread. The test asserts that refusal.

That leaves two of 0.5.0's three examples refused, `Cycle time [ms],10` and `Light: day`. So the known issues list it as a limit.

**Open again.** A refusal of a sound file is no fix, so `test_a_duration_needs_no_line` is expected to fail once more.

**Narrowed.** A title that is only a duration confirms seconds, if the table then lasts that long, to within a tenth. Any other unit is ten times off, or more.
The figure alone would not do: "Interval: 1 min" also fits a table of 60 minutes. So the title must say "duration" or "Dauer", and nothing more.

That test had "30 min" above times of 0 to 2, a file whose refusal another test requires. `test_a_duration_that_fits_seconds_needs_no_line` replaces it.

**What remains.** `Light: day` has the form of `Unit: day`, and `Cycle time [ms],10` that of `Time [ms],1`. Nothing in their tables tells them apart.
`test_a_title_that_only_mentions_a_unit_of_time_needs_no_line` is expected to fail.
