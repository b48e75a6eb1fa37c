# 3023: Even logs of 128 to 512 Hz were still refused

**How it showed.** They needed `round_times` with seven digits or a pause. Found by a tester (a model) of the table readers' fixes.

**Cause.** The test for evenness allowed for six decimals only, and counted a pause in a period that was itself rounded.

**Fix.** It allows for the printed digits, and takes the mean of the usual periods.

**Cost.** None known. Logs of under 32 rows can still need the line.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
