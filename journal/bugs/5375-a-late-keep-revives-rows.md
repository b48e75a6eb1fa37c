# 5375: A late `keep` revives expired rows in a recovery (fixed)

**Found** by the tester of the fixes to `recover`. 0.7.0 has it too.

**How it shows.** A batch is kept after its rows have expired, and before the next prune. A recovery from all stores and archives serves those rows again. Nothing is lost.

**Cause.** `_valid_tombstones` voids a kept batch's tombstone, and `_batch` heeds the stores' expiry only for an index without rows.

**Fix.** The tombstone stands if a directory has it, and also knows every change of the batch's `keep`. One that was put back in time lacks a change, so a keep still saves the rows from it.

**Test.** `test_rows_that_had_expired_stay_gone`.
