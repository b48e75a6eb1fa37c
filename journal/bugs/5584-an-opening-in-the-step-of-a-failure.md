# 5584: An opening in the step of a failure changed rows (fixed)

**Found** by a tester of the fix of 5369.

**How it showed.** One unit failed at step 300, and a later group's unit would have turned open in that step. The failed run's rows were on the host's clock if the failing unit was the slower, and else on the run's.

**Cause.** The opening counted once all groups had reached the step before. It could not wait for earlier groups to attempt the step itself: they are fed it only once the earlier rows are stored, and those were kept from the log.

**Fix.** Those rows are [stored as drafts](../when-an-opening-counts.md), and `ExactRun.outcome` decides on openings and failures alike.

**Test.** `test_turning_open_in_the_step_of_a_slow_units_failure_does_not_count`.
