# 220: C and F above the header were ignored

**How it showed.** 30 under `Units,C,C` or `Temperatures (C)` ran as 30 K, in tables and in cases. Found by a tester (a
model) of the readers.

**Cause.** Without a degree sign, they were units only after `in`.

**Fix.** They are mentions wherever a unit may start: in a cell of their own, in brackets, and after `in`, `unit` or
`temperature`. `(C)` before a year or a name is not.

**Cost.** `Revision,C` above a column of temperatures is refused until its heading has a unit.

**Test.** `test_degrees_need_no_sign` in `tests/scenario/read/tables/test_nothing_dropped.py`.
