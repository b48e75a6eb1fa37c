# 3026: A sum of singles that was cut and shifted feeds earlier rows

**How it showed.** `t += 0.01f`, cut at 600 s, gave 1,999 of 2,000 steps an earlier row. Found by a tester (a model) of the table readers' fixes.

**Cause.** Between two powers of two such a sum is an exact clock, and its possible drift was reckoned from the shifted times.

**Fix.** Steady times on a binary grid may drift by one place of it in each row, if their period has 16 places or more. Such runs are refused.

**Cost.** A true clock of 41/4096 s has the same numbers, and needs `round_times = 0`.

**What remains.** The grid does not show if the times have few digits, or were cut early, as at 10 s. They then look like any drifting clock, and refusing all of those would refuse most loggers. Of 400 drawn sums in five formats, 178 were fed wrongly, and 84 still are.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
