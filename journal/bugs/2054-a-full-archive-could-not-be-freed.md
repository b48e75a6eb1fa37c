# 2054: a full archive could not be freed by deleting runs or rows

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** On a full disk, neither a run's deletion nor `retention --rows` removed a byte.

**Cause.** Both had to write new files to every archive before any old one went.

**Fix.** Files that hold only deleted runs' rows go first. The new files may use [a reserve](../archive-and-restores.md#room-and-damage), or go to another archive alone.

**Cost.** 2 MiB in each archive. One that is already full at the upgrade has no reserve until something is freed.

**Tests.** `test_a_full_archive_is_freed` and the next in `tests/broker/archive/test_failing_archives.py`.
