# 3524: The search for a planted bug ran out of time

Since changed: its test is now [a scripted story](../steady-tests.md).

**Who found it.** CI.

**How it showed.** The test that plants an unsaved end timed out after 600 s.

**Cause.** It tried unaimed stories until one met the bug. Changes of timing in the brokers moved the first hit that we saw to seed 146.

**Fix.** It now crashes brokers, as its neighbours aim their faults, and seed 3 meets the bug. The plant and the assertion are the same. Only its author has checked this replacement.

**Cost.** None.

**Test.** `test_rows_that_end_before_the_end_is_saved_are_caught`.
