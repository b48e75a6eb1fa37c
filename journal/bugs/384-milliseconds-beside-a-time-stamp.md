# 384: Milliseconds ran as seconds beside a time stamp

**How it showed.** `timestamp,time,speed` with 14:00:00 to 14:00:20 and 0 to 20000 ran 1,000 times too slowly. So did `time` beside a
`time_s` in whole seconds. Found by a tester (a model) of the readers.

**Cause.** The fix of 379 looked only at columns whose heading shows a unit, and wanted agreement to 0.1 %.

**Fix.** Columns of clocks, ISO dates and epoch stamps count too. One that shows whole seconds may differ by 1 s, if it lasts longer than
that.

**Cost.** Such a table needs `time_unit`. A slack of 10 % was not taken: a simulator's `cpu_time [s]` could fall within it by chance.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
