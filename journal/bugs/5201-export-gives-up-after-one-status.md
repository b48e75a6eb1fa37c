# 5201: One bad status made an export leave out every remaining run

**Found** by a hunt for tests that fail now and then.

**How it showed.** With five of eight brokers dead, a table of 160 runs once lacked all 15 readable runs from number 140 on. Each was named as not read.

**Cause.** After a run could not be read, the export asked for the batch's status. If that one request failed, or for a moment showed sound runs as out of reach, it gave them all up. Which of the two happened is unknown, and both now have a test.

**Fix.** A run is left out only if it stays out of reach for the client's timeout, as at the export's start. All are given up only after three failed looks in succession, with no run read between them. Threads that fail together share one look.

**Cost.** If all brokers go in mid-export, it ends after about six timeouts, where it took two.

**Test.** `tests/client/api/test_export_outages.py`.
