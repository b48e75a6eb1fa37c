# 5339: Images that do not fit keep ending open models (open)

**Found** by a tester of the system's limits.

**How it shows.** A pack with 50 MB of state runs beside an open model, on hosts with disks of 120 MB. They ended 30 copies for a full disk in 136 s, and the run stalled.

**Cause.** `host/snapshots/schedule.py` writes an image until the disk is full, drops it, and tries again. Each time, the watch on the disk ends the open models.

**Fix.** None yet. An image should leave a reserve, which is checked before each write.

**Test.** `test_images_that_do_not_fit_end_no_open_model`, which is expected to fail.
