# 3021: Shifted singles with few digits feed the row before

**How it showed.** The file of 2491 as `%.5f` gave 800 of 2,000 steps the row before, and 408 as `%g`. Found by a tester (a model) of the table readers' fixes.

**Cause.** The search for their grid allowed only for six decimals or seven digits.

**Fix.** `_printed_s` allows for four or five decimals, or six digits, if no time has more. Such runs are refused.

**Cost.** Of 800 drawn logs with jitter, 11 more need `round_times`. So do 12 of 800 at binary rates, nearly all of 12 rows, and 13 of 400 with a drifting clock. All have that few digits.

**A second fix.** At first the digits were believed with under eight times that are not whole milliseconds, as a typed 1.0005 is a shifted single with four decimals too. But that is just what ambiguous means, so the exception is gone.
Logs of changes at 24, 30, 60, 120 and 400 Hz were missed too, as only powers of ten and the rows' own rate were tried. [The figures](../rounded-times.md) say what both cost.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
