# 2841: the real brokers repeated a clone's deletions

**Fixed.** Found by a review of the fix for 2110.

**How it showed.** A clone deleted one run of a batch, and then archived the rest. The real brokers read that index, and deleted the run too.

**Cause.** Brokers that await a claim may add batches, and an index lists the deleted runs so that a restore does not bring them back.

**Fix.** Their indexes only lack such runs. Brokers that still have the run add it.

**Cost.** If such brokers were the real ones, a later restore can bring the run back from a backup that has it.

**Test.** `test_the_real_brokers_do_not_repeat_what_a_clone_deleted_before_it_archived_a_batch`.
