# 351: a run that had lost its platform kept its seat

**How it showed.** Found while testing the fix of 279. A library was updated under a batch of a model with two seats. The two runs under way saved their rows and stalled,
and the other four stayed queued for good, though they had the new platform.

**Cause.** A working copy was released only for a second copy, and no host would take one.

**Fix.** Once all rows are saved, a working copy whose host no longer offers its model on that platform is released. It is of no more use.

**Test.** `tests/host/models/test_platform_changes_fleet.py`.
