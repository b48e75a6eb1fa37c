# 2006: a file that gave read errors was neither mended nor reported

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** With `EIO` on a batch's files in one of two archives, nothing was mended in 75 s, and `broker list` told of nothing.

**Cause.** Only a file that was read, and was wrong, became a suspect.

**Fix.** Any read that does not give the file intact makes it a suspect. It is written anew and read back, and a failure of that is told. An index that cannot be read is not taken for absent.

**Cost.** One more read for each file that is mended.

**Test.** `test_a_file_that_gives_read_errors_is_mended_or_else_told_of` in `tests/broker/archive/test_failing_archives.py`.
