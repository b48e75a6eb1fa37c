# 2361: a passing read error took a kept batch's rows

**Fixed.** Found by a tester of the archive.

**How it showed.** A `keep` had voided an expiry, which left an index without rows beside the sealed one. The sealed one gave read errors for some seconds. The batch then had only figures, and the next deletion of a run removed all rows.

**Cause.** An unread index was taken for an absent one, and the other was sealed. Rows never counted against a seal that had none, and a rewrite forgot that this seal had only been found.

**Fix.** No index takes the sealed one's place while the folder gives errors. A found seal without rows gives way to an index that has them, and stays a found one when it is rewritten. Files of rows stay meanwhile, unless all their runs are deleted. We first missed that last rule: the test showed a shared file going with one deleted run.

**Cost.** In that state, a deleted run's rows stay in a shared file until its index is back, the rows expire or the batch is deleted.

**Tests.** `test_rows_outlast_a_spell_without_their_index_beside_one_that_a_keep_made_void` in `tests/broker/archive/test_restored_brokers.py`. The act `misread` adds such errors to `sim.histories`.
