# 2900: A large batch's page hid runs that failed before they started

**How it showed.** A lead from a tester of the answers, which the test below confirmed.

**Cause.** The tally listed only runs that had started, so that a cancelled queue would not fill the table.

**Fix.** It lists failed runs too.

**Cost.** They share the table's 3,000 places for runs that did not pass.

**Test.** `test_a_large_batch_lists_the_runs_that_failed_before_they_started` in `tests/web/test_night.py`.
