# 5980: An outvoted row hid a stop, so a later opening counted (fixed for stops)

**Found** by a tester of [the rule for openings](../when-an-opening-counts.md).

**How it showed.** A reader's host erred in the step of a stop, three steps before its producer would turn open. The row was outvoted, but the producer kept its host's clock. The run finished with 129 wrong cells.

**Cause.** An opening waited only for the votes of the groups that feed the unit.

**Fix.** In a run with a stop, it also waits until two copies have given every other group's rows before that step.

**Cost.** In such a run, each unit that turns open waits for the second copies of those before it, as in a chain.

**What is left.** A group that may have only one instance is not waited for. By the code, a wrong row can also hide a failure in a run with no stop.

**Test.** `test_a_stop_that_a_wrong_row_hides_still_comes_before_an_opening`.
