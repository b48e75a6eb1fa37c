# 3492: The look at disks missed snapshots, and shared paths after the 15th (fixed)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it showed.** By reading, in a review of [2141](2141-calls-without-libc-are-not-watched.md).

**Cause.** A worker did not check the disks before it reported a snapshot. The table of disks had 16 places.

**Fix.** It checks then too, and the table has a place for each.

**Cost.** A `statfs` of each further path for each look.

**Tests.** `test_snapshots_on_full_disks.py` and `test_the_last_of_many_shared_paths_is_watched`.
