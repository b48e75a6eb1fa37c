# 5011: `recover` forgot who had cancelled a deleted batch

**Found by** the tester who checked a record of clients' requests against the promises.

**Seen.** After a recovery, `convoy batches --deleted` no longer said that a batch had been cancelled. No row was affected.

**Cause.** A deleted batch was carried over with its deletion alone.

**Fix.** Its cancellations come along, at the cost of one entry each.

**Test.** `test_a_deleted_batch_still_says_who_had_cancelled_it`.
