# 2804: Undoing an edit, or tidying a policy, stalled runs (fixed)

**How it showed.** A run stalled when its owner added a path and took it back, dropped a path that lay in another, or deleted `network = "own"`. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** The first fix of [2454](2454-withdrawing-a-path-fails-runs.md) compared spellings, and with the last copy.

**Fix.** It compares reach, and with the first copy.

**Tests.** `test_reach.py` and `test_a_run_goes_on_while_it_has_all_that_it_began_with`.

**Before the fix,** the test was seen to fail: no copy took a step after the edit was undone.
