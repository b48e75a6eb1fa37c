# 3521: A test killed its hosts before there was a snapshot to restore

**Who found it.** CI.

**How it showed.** `test_a_run_outlives_its_fmu_and_every_disk_that_held_it` saw a replay from step 0, where it expects a restore. With nine copies of the test on three cores, one failed.

**Cause.** The test was wrong. It killed both hosts once the vault had any snapshot. In the repeated failure the only one was in the series of the early second copy, which a working copy must never restore, or the two computations would not be independent. So the replay was right. Two other tests had met this before, and each had been mended alone.

**Fix.** All three now wait with `can_restore`, for a snapshot of the working copy that is far enough behind the saved step. Their assertions and workloads are unchanged.

**Cost.** None.

**Test.** That test.
