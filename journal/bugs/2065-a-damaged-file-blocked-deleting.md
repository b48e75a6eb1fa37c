# 2065: one damaged file kept deleted runs in the archive

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** With one file of run 1 spoilt, the rows of the deleted runs 1 and 3 stayed for good.

**Cause.** Every file that touched a deleted run had to be read, even one that was to go whole. Likewise, one run that could not be judged kept all its batch's rows from expiring.

**Fix.** The index says which files go whole. A damaged file that other runs share stays, is reported, and is purged if a sound copy turns up. A run whose files are damaged in every archive gets an error in place of its figures.

**Cost.** A new field in the index.

**Tests.** `test_a_run_with_a_damaged_file_is_deleted_with_that_file` and the next two in `tests/broker/archive/test_failing_archives.py`.
