# 147: two tables of cases side by side were merged

**How it showed.** Under `name,pack.T0,,name,pack.soc0`, four cases ran as two, each with the settings of both tables.
Found by a tester (a model) of the clients.

**Cause.** The second column of names passed as a label.

**Fix.** A later column of names, with a setting after it, is refused if it repeats the first one's heading or follows a
column without one. If it repeats the names too, the rows are the same cases, and are read.

**Cost.** A second table whose names have another heading than `name`, `case` or `run`, or that has none, cannot be told
from more columns after a spacer, and is still read as such.

**Test.** `test_two_tables_of_cases_side_by_side_are_not_merged` in `tests/scenario/test_nothing_dropped.py`.
The test after it shows what remains, and is expected to fail.
