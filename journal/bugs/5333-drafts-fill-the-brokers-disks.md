# 5333: Drafts filled the brokers' disks

**Found** by testers of the system's limits and of the clients.

**How it showed.** A run with 232 MB of rows and one seat was accepted for disks of 400 MB. All three brokers went to `disk failed`, and nobody could submit. A sweep over a late event did the same with no special setting.

**Cause.** Rows that await their second computation, or come from an earlier run, are stored as drafts, and then again as rows. Admission counted them once.

**Fix.** It counts every row twice: see [room on disks](../room-on-disks.md).

**Cost.** A batch needs twice the free room to be accepted, and the warning of full disks comes earlier.

**Tests.** `test_a_long_run_fits` and those after it, in `tests/broker/runs/test_room_on_disks.py`.
