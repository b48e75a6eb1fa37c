# 211: a unit of time was dropped if a number shared its line

**How it showed.** `Time [ms],1,2` above a column `t` ran 1000 times too slowly, and `Times in min,14:32` above a case's
`stop` ran as seconds. The fixes of 41 and 131 caused the first. Found by a tester (a model) of the readers.

**Cause.** A unit before a number counted as that number's own, unless its key was the column's name.

**Fix.** The rule is turned round. A unit of time above the header counts against every column of time that states none,
unless its key is known to be a span, such as a duration or a period. Refusing those too was rejected, since most data
loggers write such a line.

**Cost.** `Elapsed [min],30` above `time` now needs `time_unit`. So does `Time [ms],1,2` above `t`, which 0.4.0 read.

**Test.** `test_a_unit_of_time_above_the_header_is_neither_dropped_nor_guessed` and `test_nor_is_one_above_a_cases_stop`
in `tests/scenario/read/tables/test_nothing_dropped.py`.
