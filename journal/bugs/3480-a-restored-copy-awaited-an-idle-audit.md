# 3480: A restored copy and its audit waited for each other

**Who found it.** The test of 3221.

**How it showed.** A restored copy hung, and was restored again. The run then showed `running`, and saved nothing for the 2,900 s that were simulated.

**Cause.** A restored copy leaves the next step to an audit that is nearly level. Here it left it to the second copy, which could not become the audit, as there was an older one. That only follows, and had nothing to follow.

**Fix.** A restored copy with such an audit takes the step itself. We first handed the work to any level audit at each tick. That passed the test, but only by taking over before the restore had ended.

**Cost.** None.

**Test.** `test_copies_that_met_one_outage_do_not_confirm_each_other[hang_at-False-contained]`.
