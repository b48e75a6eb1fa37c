# 232. `delete` destroyed a running run while two disks hung

**How it showed.** Found by a tester (a model) of the guards. With five brokers, two of a run's disks hung for 10 s, with 70 GB free. `delete` said "deleted 1 run".

**Cause.** A run that full disks have stalled can be deleted, as it cannot be cancelled. Full was read from the state `disk failed`, which hanging and failing disks have too.

**Fix.** The heartbeat says whether the disk lacks room: it was measured as full, or its write failed with ENOSPC or EDQUOT.

**Cost.** A run whose disks hang or give errors cannot be deleted until they work, or are written off.

**Not taken.** `Logs.is_full`: any failed write gives up the reserve, and the logs then count as full with plenty of room.

**Test.** `tests/broker/api/test_operating.py`: `test_a_run_is_not_deleted_while_most_of_its_disks_fail_with_room_to_spare`.
