# 5051: A policy edit changed a unit's clock (fixed)

**How it showed.** Its owner added `shared_paths`, or `images = false`, during a run. It finished with 828 wrong rows. Found by a tester of rows.

**Cause.** Each copy took its clock from the policy of the moment. Removing such a line switched it the other way, and so did a host on which the model is open.

**Fix.** The run records each unit's clock. See [the rule](../a-units-clock-is-recorded.md).

**Cost.** A run stalls while no host can give that clock.

**Test.** `test_no_fault_or_policy_takes_the_runs_clock_away`, `test_no_policy_gives_it_to_a_unit_that_began_with_its_hosts` and `test_a_run_waits_for_a_host_that_can_give_its_clock`.
