# 5334: Short runs store more than is counted (open)

**Found** by a tester of the system's limits.

**How it shows.** A run of two steps is admitted with 985 bytes, and stores 3,433. So a batch of many short runs can fill the disks.

**Cause.** Admission counts a run's job and rows, and none of its other records.

**Fix.** None yet. It should reserve room for them all.

**Test.** `test_so_do_a_short_runs_other_records`, which is expected to fail.
