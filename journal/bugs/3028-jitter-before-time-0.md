# 3028: A log with jitter was refused if it began before time 0

**How it showed.** A 10 Hz log from -600 s, with up to 500 µs of jitter, needed `round_times`. Found by a tester (a model) of the table readers' fixes.

**Cause.** Every row was allowed a single's error at the first time, though these were no singles.

**Fix.** That is allowed only if the earliest times may be singles.

**Cost.** None known. A log that lies mostly so far from 0 that its jitter is within seven digits still needs the line.

**Test.** In `tests/scenario/read/tables/test_doubtful_times.py`, by this bug's number.
