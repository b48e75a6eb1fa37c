# 386: Plain sheets were refused

**How it showed.** Release 0.4.0 read these rightly, and the fixes of 147, 294, 360 and 361 refused them: `t,v,s,slope`; a `cpu_time [s]`;
`timestamp,t,speed`; `No,T,speed` over a row of units; a remark `ramp up in 10 s`; a `requirement` after an empty column. Found by a tester
(a model) of the readers.

**Cause.** A letter passed for a unit of time, and a round figure after `in` for a scale. The test for `t` saw neither the row of units nor
the values.

**Fix.** With no empty column before it, a letter or a simulator's cost starts no table. A `t` is the time if its unit says so, or if it
counts a stamp's seconds. In a remark, 10 or 100 is a scale only after a quantity, a column's name or a word such as `given`. A requirement,
ticket, issue, revision or date names no cases.

**Cost.** A second table whose times are headed by a bare `s`, with no empty column before it, is read as more columns (294). These stay
refused, as they are ambiguous and the message names a way out: `T,speed,s`, a label `HP` beside a plain power, and a new constant `posLft`
that feeds metres.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.

**Changed in 0.6.0,** by [stated inputs](../stated-inputs.md). Every constant states its unit, so no name is treated otherwise than the rest. A `cpu_time` before a used column, or settings beyond an empty column, need `time` or `range` again.
The test is now in `tests/scenario/read/tables/test_column_units.py`.

**Closed,** with [1661](1661-sound-tables-look-like-sums-or-two-tables.md). A simulator's `cpu_time` starts no table, and needs no line.
