# 3026: A sum of singles that was cut and shifted feeds earlier rows

Closed by [tables that state their times and their end](../stated-times.md). What follows is the earlier, partial fix.

**How it showed.** `t += 0.01f`, cut at 600 s, gave 1,999 of 2,000 steps an earlier row. Found by a tester (a model) of the table readers' fixes.

**Cause.** Between two powers of two such a sum is an exact clock, and its possible drift was reckoned from the shifted times.

**Fix.** Steady times on a binary grid may drift by one place of it in each row, if their period has 16 places or more. Such runs are refused.

**Cost.** A true clock of 41/4096 s has the same numbers, and needs `round_times = 0`.

**A second fix.** The grid does not show if the times have few digits, or were cut early. We thought that they then look like most loggers' drifting clocks. They do not: those have jitter, and a sum has none.
`_drifts` now doubts every steady period that misses a round one by no more than ten roundings could, with rows missing too. See [the figures](../rounded-times.md).

**What remains, and why.** `t += 0.001f` advances by exactly 1/1024 s from 512 s on. Shifted, it has the bytes of a sound log of 1,024 Hz, whose refusal was bug 2860.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
