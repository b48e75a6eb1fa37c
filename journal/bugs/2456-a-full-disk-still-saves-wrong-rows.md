# 2456: A full disk still saves wrong rows (fixed)

**Closed in 0.7.0** by [two copies, and few watchers](../open-models.md). The rest describes 0.6.0.

**How it shows.** With a disk that was full for moments, wrong rows were served if a model wrote a file with `O_APPEND | O_NOATIME`, or if its program wrote through a shared mapping. Found by a tester of the fixes of 2011 and 2042.

**Cause.** Those flags mark the log, so a failed write was reported as a success. The program died of SIGBUS, which nothing saw.

**Fixed.** Only descriptors 1 and 2 can be the log. A model that puts a file of its own there, with just those flags, would still be misled. The log's inode would be exact, but a restored runner would have to learn it anew.

**The program's case** is a part of [2141](2141-calls-without-libc-are-not-watched.md). The copy now ends if its disk is seen full. A spell of some milliseconds can still be missed.
The tester's script is no evidence for that fix, as it passed just before it, with one rebuild.

**Tests.** `test_a_full_disk_ends_the_instance` and `test_nor_does_one_that_a_program_meets_in_a_mapping`.
