# 5056: Turning open after a stop failed the run (fixed)

**How it showed.** A model would have started a program 20 steps after its run's stop. Its rows followed the run's clock, and 7 of 13 runs failed. Found by a tester of rows.

**Cause.** The working copy runs ahead of the stop, and its group started again with the host's clock.

**Fix.** In a run with stops, the master first ends the run before that step, as for a failure. Only if no stop has come by then is the unit open.

**Cost.** Such a run has one more replay, unless its second copy stands in.

**Test.** `test_turning_open_after_a_stop_does_not_count`.
