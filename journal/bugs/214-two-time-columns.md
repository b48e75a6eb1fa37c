# 214: a second table ran on the first one's times

**How it showed.** Under `time [s],speed,,Time [s],slope`, `slope` was read against the first column. Found by a tester
(a model) of the readers.

**Cause.** The search for the time column stopped at the closest spelling.

**Fix.** Without `time`, a table is refused if the nearest column of times to the left of a connected one is another
than the chosen one, stands apart from it, rises, and has other values or another unit.

**Cost.** A log with `time,speed,timestamp,gear` needs `time = "time"`. Only headings that start with `time`,
`timestamp`, `Zeit` or `t` are seen as times.

**Test.** `test_a_second_table_does_not_run_on_the_first_ones_times` in `tests/scenario/read/tables/test_nothing_dropped.py`.
