# 2067: Tune never confirms a large run

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A run of over 25,000,000 values was never confirmed, whatever time there was.

**Cause.** No more were read of a pilot, to bound memory.

**Fix.** The last comparison reads whole pilots to their ends, into a mapped temporary file with no name. The search still goes by the first rows, so a later error refuses a tuning without mending it.

**Cost.** 8 bytes of TMPDIR a value, for up to four pilots of each of three runs, and the time to read them, which may pass `--minutes`.

**Test.** `test_a_run_with_more_values_than_memory_holds_is_confirmed`, and `tests/client/tuning/test_pilots.py`.
