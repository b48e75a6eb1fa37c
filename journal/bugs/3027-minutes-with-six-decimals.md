# 3027: Minutes or hours with six decimals fed the row before

**How it showed.** A 1 Hz log in minutes, such as 0.016667, gave 200 of 600 steps the row before. Found by a tester (a model) of the table readers' fixes.

**Cause.** The six decimals were taken to be those of seconds.

**Fix.** They are those of the sheet's unit, so such runs are refused.

**Cost.** These tables need `round_times`. The shortest are still believed, as in 3021.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
