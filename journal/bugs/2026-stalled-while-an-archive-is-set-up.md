# 2026: a broker that had no archive yet showed finished runs as stalled

**Fixed.** Found by a review of 7361b0ec with directed tests.

**How it showed.** While brokers were restarted in turn to get an archive, the last one showed archived runs as `stalled`, and gave no rows.

**Cause.** Logs are dropped once most machines have read a batch back. The others read only from their own, empty list of archives.

**Fix.** Such a broker fetches each file from a peer. Waiting for every broker was rejected, as one that is down would stop all archiving.

**Cost.** A new question between brokers.

**Test.** `test_a_broker_that_has_no_archive_yet_serves_archived_runs` in `tests/broker/archive/test_failing_archives.py`.
