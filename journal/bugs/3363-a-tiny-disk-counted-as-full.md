# 3363: A shared disk of 1 MiB always counted as full (fixed)

**How it showed.** A model that keeps a lock file on such a tmpfs was not offered. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** Every disk needed 1 MiB free.

**Fix.** A sixteenth of its size will do, if that is less. It has no cost.

**Test.** `test_a_tiny_disk_counts_only_once_it_has_filled`.
