# 2053: a hanging archive held up reruns that did not need it

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** With S3 frozen and 150 archived runs being repeated, the rerun of a batch on the brokers never finished.

**Cause.** A broker compares 16 reruns at once, the oldest first. Those that waited for the archive took turns in all 16 places.

**Fix.** Reruns of archived runs have 16 places of their own.

**Cost.** Up to 32 comparisons at once.

**Test.** `test_reruns_that_wait_for_a_hanging_archive_hold_up_no_other` in `tests/broker/archive/test_failing_archives.py`.
