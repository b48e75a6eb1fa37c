# 3424: A damaged archived table replaced a sound one

**Who found it.** A review of retrieval. It was shown on the fake clock, and not tried on a fleet.

**How it showed.** Restored brokers found a batch in the archive, with its table's file damaged. They took the index and dropped their logs, after which the table could not be read.

**Cause.** A damaged file counts against the runs whose numbers it holds. A table's number is no run's.

**Fix.** While the batch has its logs, such an index is not taken as it is. A new one is gathered, with the table from its log.

**Cost.** That batch is written once more, and waits until every archive can be written. If the table's log is lost too and its file is only missing, it waits for the file, as in 3405.

**Test.** In `tests/broker/archive/test_versions_with_broken_files.py`. It fails without the fix.
