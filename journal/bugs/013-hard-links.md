# 13: one run computed with another's table

**How it showed.** A winter run picked its table with `cp -p`, and a summer run beside it finished on that table. Writes through
`mmap` on tmpfs, and `chmod`, reached other instances too.
Found by the directed tests of 0.4.0.

**Cause.** Large files were hard links, and a worker trusted their times to show a write. `cp -p` puts the time back, tmpfs does not
stamp a write to a page that is mapped already, and a mode, a lock or an attribute was not watched at all.

**Fix.** Every file is a copy, by reflink where the file system has them. The check before each answer, the marks on written files and the
process that held leases are gone. [The earlier decision](../own-files.md) took "Linux changes a file's time before its content" for a law.

**Cost.** Without reflinks each instance takes its model's unpacked size on the disk and in the page cache, libraries included. Laying
out 20 MB took 9 ms, and 500 MB 214 ms (median of 3, ext4, a busy machine), where links had taken 2 and 35 ms.

**Tests.** `tests/fmi/sandbox/test_own_files.py`, `tests/host/sandbox/test_own_files_fleet.py`. Those of the links' check and of leases went with that code.
