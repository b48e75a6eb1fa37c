# 2456: A full disk still saves wrong rows (fixed)

**How it shows.** With a disk that was full for moments, wrong rows were served if a model wrote a file with `O_APPEND | O_NOATIME`, or if its program wrote through a shared mapping. Found by a tester of the fixes of 2011 and 2042.

**Cause.** Those flags mark the log, so a failed write was reported as a success. The program died of SIGBUS, which nothing saw.

**Fixed.** Only descriptors 1 and 2 can be the log. A model that puts a file of its own there, with just those flags, would still be misled. The log's inode would be exact, but a restored runner would have to learn it anew.

A program's SIGBUS is now seen by [its tracer](../hosts-trouble.md#programs), and ends the instance unless the page lies past the file's end.

**Tests.** `test_a_full_disk_ends_the_instance` and `test_nor_does_it_matter_how_a_program_writes`.
