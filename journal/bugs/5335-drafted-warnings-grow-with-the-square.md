# 5335: With one seat, stored warnings grow with the square of the steps (open)

**Found** by a tester of the system's limits.

**How it shows.** Eight units warn in most steps beside a model with one seat. 450,000 steps took 11 MB of a broker's disk, and 1,800,000 took 178 MB.

**Cause.** Each record of `WarningCount.write_drafts` has all warnings since the last saved step, and such a run saves none before its end.

**Fix.** None yet. A record should cover only its own steps.

**Test.** `test_with_one_seat_their_records_grow_no_faster_than_the_run`, which is expected to fail.
