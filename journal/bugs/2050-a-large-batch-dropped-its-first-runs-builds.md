# 2050: A large batch dropped its first runs' builds

**How it showed.** Found by a review of 7361b0ec with directed tests. A large batch was paused, and a supplier replaced an FMU that only its first run used. The old build was dropped, and that run stalled for good.

**Cause.** `Later.builds` lists the builds of the runs that had to wait. `Pinning` took it for the whole batch's, and read no log of such a batch.

**Fix.** A run that got its log at once pins from that log, as in a small batch. Adding its builds to `Later.builds` was rejected: batches that 7361b0ec stored would stay wrong, and the admitter wants just the waiting runs' suppliers.
The list's third reader only words a note.

**Cost.** A broker reads up to 512 more jobs of a batch, once.

**Test.** `test_builds_that_only_a_large_batchs_first_runs_use_stay_pinned_until_those_end` in `tests/broker/admission/test_admission.py`.
