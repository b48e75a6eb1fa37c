# 5335: With one seat, stored warnings grew with the square of the steps

**Found** by a tester of the system's limits.

**How it showed.** Eight units warn in most steps beside a model with one seat. 450,000 steps took 11 MB of a broker's disk, and 1,800,000 took 178 MB.

**Cause.** Each record of `WarningCount.write_drafts` had all warnings since the last saved step, and such a run saves none before its end.

**Fix.** A record has only the steps that are new, and replaces what earlier ones say from there on. That also voids the warnings of drafts that were lost or taken back. A new master reads them all.

**Tests.** `test_with_one_seat_their_records_grow_no_faster_than_the_run`, and `tests/master/test_drafted_warnings.py`.
