# 2724: A host's wrong row failed its reader, and was never compared

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md).

**How it showed.** A host erred for a moment. Another supplier's unit read that row in the same step, refused it, and was blamed for the run's failure.

**Cause.** A failure at step k ends the run at k - 1, and second copies stopped there. The row k that the failing step had read was computed once.

**Fix.** The second copies of the groups before the failing one take that step too, and the failure waits for them as saving does.

**Cost.** A run fails up to 2.5 s later.

**Left.** A row that is read in the same step within one loop is not released, so it is still not compared. Nor is any row of a failed run that has no early copy. Both are [bug 20](020-unrepeated-rows-finished.md).

**Test.** `test_a_wrong_row_does_not_fail_the_unit_that_reads_it_in_the_same_step`.
