# 3020: Seconds made from a workbook's dates were half mended

**How it showed.** With times of `=(A2-A$2)*86400`, about 55 of 2,000 steps got the row before. Found by a tester (a model) of the table readers' fixes.

**Cause.** Such dates are 0.629 µs apart, and mending reached 0.6 µs since the fix of 2741. The few that it left passed for jitter.

**Fix.** Mending reaches 0.64 µs, which covers dates until 2079. None of 400 drawn tables is fed wrongly.

**Cost.** None known.

**What failed.** Raising `PRINTED_S` itself also widened doubts, and refused a log with 1 µs of jitter.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
