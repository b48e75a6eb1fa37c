# 5368: A stop that never fires fails a run (open)

**Found** by the tester of the fixes to clocks. The fix of 5056 made certain what was a race in 0.7.0.

**How it shows.** A model with a timeout of an hour takes steps of two, and starts a program at step 20. With a stop, its run fails as not repeating itself, and keeps wrong rows. Without one it finishes.

**Cause.** If a plan has a stop, `Blame._open` first has the earlier rows saved, on the run's clock. The replay on the host's clock contradicts them.

**Fix.** None yet. Those rows should wait until it is known whether the stop comes first.

**Test.** `test_a_stop_that_never_fires_fails_no_run`, which is expected to fail.
