# 5339: Images that did not fit kept ending open models (fixed)

**Found** by a tester of the system's limits.

**How it showed.** A pack with 50 MB of state runs beside an open model, on hosts with disks of 120 MB. They ended 30 copies for a full disk in 136 s, and the run stalled.

**Cause.** `host/snapshots/schedule.py` writes an image until the disk is full, drops it, and tries again. Each time, the watch on the disk ends the open models.

**Fix.** `spare_room.py` keeps a reserve of 256 MiB, or an eighth of a small disk. It is checked before each write of an image, a state, a fetch and a vault's object. A file that does not fit is deleted at once, and the wait before the next try doubles, up to a minute.
A probe is exempt: one that found no room for an image would take its model for open, and so change its clock.

**Cost.** One `statvfs` for each 64 KiB of an image. A disk with less than the reserve free takes no snapshots, so its copies recover by replay.

**Tests.** `tests/host/snapshots/test_spare_room.py` and `test_images_that_do_not_fit_end_no_open_model`.
