# 3021: Shifted singles with few digits feed the row before

**How it showed.** The file of 2491 as `%.5f` gave 800 of 2,000 steps the row before, and 408 as `%g`. Found by a tester (a model) of the table readers' fixes.

**Cause.** The search for their grid allowed only for six decimals or seven digits.

**Fix.** `_printed_s` allows for four or five decimals, or six digits, if no time has more. Such runs are refused.

**Cost.** Of 800 drawn logs with jitter, 11 more need `round_times`. So do 12 of 800 at binary rates, nearly all of 12 rows, and 13 of 400 with a drifting clock. All have that few digits.

**What remains.** With under eight times that are not whole milliseconds, the digits are believed: a typed 1.0005 is a shifted single with four decimals too. Such tables can still feed the row before.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
