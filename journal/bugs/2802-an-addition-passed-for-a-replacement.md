# 2802: Any addition to a policy passed for a replacement (fixed)

**How it showed.** An owner changed `network = "host"` to `"own"` for 25 s. A model that needed its server failed its run, and one that coped finished with 3998 for 4000. A run that was stalled for a path also went on, and failed, once an unrelated one was added. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640.

**Cause.** The first fix of [2454](2454-withdrawing-a-path-fails-runs.md) stalled a run only if the new entries were a strict subset of the old, and counted `"own"` as one.

**Fix.** All that the first copy could reach must be covered, whatever is added. 2454 has the cost.

**Tests.** `test_reach.py`, and `test_a_running_unit_loses_what_it_could_reach`, which had expected the run to go on after just this edit.

**Before the fix,** the test was seen to fail: the run went on, in all three cases.
