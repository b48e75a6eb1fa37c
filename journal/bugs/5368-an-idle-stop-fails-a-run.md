# 5368: A stop that never fires failed a run (fixed)

**Found** by the tester of the fixes to clocks. The fix of 5056 made certain what was a race in 0.7.0.

**How it shows.** A model with a timeout of an hour takes steps of two, and starts a program at step 20. With a stop, its run fails as not repeating itself, and keeps wrong rows. Without one it finishes.

**Cause.** If a plan has a stop, `Blame._open` first has the earlier rows saved, on the run's clock. The replay on the host's clock contradicts them.

**Fix.** If no step is saved yet, the rows wait until it is known whether a stop comes first. If none does, they are taken back, and all groups begin again.

**What is left.** The wait ends after 10 s, as a run may need to store rows to get further. And a run that has saved steps does as before: taking back would replay all its groups, and could not change those steps. Such a run fails if the new clock contradicts its rows, as [the manual](../../docs/fmus.md#clocks) says.

**Test.** `test_a_stop_that_never_fires_saves_no_row_on_a_clock_that_is_lost`.
