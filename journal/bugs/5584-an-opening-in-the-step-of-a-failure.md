# 5584: An opening in the step of a failure changes rows (open)

**Found** by a tester of the fix of 5369.

**How it shows.** One unit fails at step 300, and a later group's unit would turn open in that step. The failed run's rows are on the host's clock if the failing unit is the slower, and else on the run's.

**Cause.** With no stop, it is [5369](5369-an-opening-after-a-failure-changes-rows.md). With one, `Blame.withholds_rows` counts the opening once all groups have reached the step before, while `ExactRun.outcome` waits for earlier groups to attempt the step itself.

**Fix.** None yet. `withholds_rows` cannot simply wait too: those groups are fed that step only once the earlier rows are stored, which it is preventing.

**Test.** `test_turning_open_in_the_step_of_a_slow_units_failure_does_not_count`, which is expected to fail.
