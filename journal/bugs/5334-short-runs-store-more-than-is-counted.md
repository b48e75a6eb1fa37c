# 5334: Short runs stored more than was counted

**Found** by a tester of the system's limits.

**How it showed.** A run of two steps was admitted with 985 bytes, and stored 3,433. So a batch of many short runs could fill the disks.

**Cause.** Admission counted a run's job and rows, and none of its other records.

**Fix.** `master/disk_room.py` counts every kind of record, and what the store takes for each.

**Cost.** The shortest run is admitted with about 20 kB.

**Test.** `test_so_do_short_runs`.
