# 2242: A runner listed "." and ".." first (fixed)

**How it showed.** On ext4, a model that skips a folder's first two entries counted 20 files on a fleet, and 18 in `convoy reference --once`. Found by a tester of `convoy reference`.

**Cause.** The guard put the two dots before `os.listdir`'s names. ext4 has them among the others.

**Fix.** The guard lists in the kernel's order, so a contained model finds what an open one does.

**Cost.** Such a model's rows now follow the file system in a runner too, so its run can fail where two hosts' orders differ, or if it is under way at the upgrade.

**Test.** `test_the_dots_lie_where_the_file_system_has_them`.
