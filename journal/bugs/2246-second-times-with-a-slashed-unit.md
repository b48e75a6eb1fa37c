# 2246: Second times under `Phase/s` were ignored

**How it showed.** In `time [s],gear,Phase/s,speed`, the speed ran on the first times. So it did beside a MAT vector `speed_ts`. Found by a tester (a model) of the clients, before any release had it.

**Cause.** Any `/s` was dropped as the second half of a rate. Any quantity's name ruled times out, even the used vector's own.

**Fix.** A rate needs a unit above its line, or stands in the unit's place. `ts` names times. A used vector's name within another's rules nothing out. Some sound files need a `time` line for that.

**Test.** In `test_blocks_and_times.py` and `test_recordings.py` under `tests/scenario/read/tables`, by this bug's number.
