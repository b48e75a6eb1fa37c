# 5375: A late `keep` revives expired rows in a recovery (open)

**Found** by the tester of the fixes to `recover`. 0.7.0 has it too.

**How it shows.** A batch is kept after its rows have expired, and before the next prune. A recovery from all stores and archives serves those rows again. Nothing is lost.

**Cause.** `_valid_tombstones` voids a kept batch's tombstone, and `_batch` heeds the stores' expiry only for an index without rows.

**Fix.** None yet. Stores that know both the expiry and the keep should decide.

**Test.** `test_rows_that_had_expired_stay_gone`, which is expected to fail.
