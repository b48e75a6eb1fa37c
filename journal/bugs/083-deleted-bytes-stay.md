# A deleted run's bytes stayed in the store

**How it showed.** By reading, and then by searching the files after a deletion.
Found by the directed tests of 0.4.0.

**Cause.** `secure_delete` was off, to spare writes. The write-ahead log kept copies of the pages too.

**Fix.** It is on, and the write-ahead log is truncated when the last dropped row has gone. Wiping takes room in that log, so
a commit now removes 4 MiB and not 16. After a failed commit the rest is removed unwiped: deleting must work on a full disk,
where the pages are soon used again.

**Cost.** Removing a log of 200 MB took 0.2 s and now takes 1.25 s, in the background (two runs each). Pages that earlier releases
freed are not wiped. The directory keeps the names of deleted runs and their models.

**Test.** `test_no_file_keeps_the_bytes_of_a_deleted_log` in `tests/log/test_disk.py`.
