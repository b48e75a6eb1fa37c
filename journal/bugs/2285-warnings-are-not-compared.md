# 2285: Copies' warnings are not compared (K15)

**Open.** Found by a review of 7361b0ec, by reading, and confirmed on the fake clock.

**How it shows.** A model that answers Warning on one host only, with the same rows, has a count that depends on where it ran, and so on faults.

**Cause.** The log keeps totals, and a second copy's warnings are dropped.

**Not tried yet.** Comparing the totals at the end needs those of a second copy that was restored, or that outlived its master.

**Test.** `test_a_run_whose_two_computations_warn_differently_does_not_finish` is expected to fail.
