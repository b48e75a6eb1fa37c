# 3065: After a broker's restart, undoing an addition stalled a run (fixed)

**How it showed.** An owner added a path under a run, the broker restarted, and the owner took the path back. The run stalled. It was never released. Found by a tester of the fixes of 2800 to 2810.

**Cause.** A new master took what a group needs from the first copy that it met.

**Fix.** Each group's needs are saved with the run's places. That also holds a run that is stalled by [2454](2454-withdrawing-a-path-fails-runs.md)'s rule across a change of master.

**Cost.** `PlacesRecord` has a new field. Older records read as before.

**Test.** `test_a_run_goes_on_while_it_has_all_that_it_began_with`, with a new master.

**Before the fix,** the test was seen to fail: no copy took a step after the edit was undone, and the case with no new master passed.
