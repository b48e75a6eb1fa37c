# 5920: A directory without a head ran cancelled batches again

**Found** by the tester of the fix of [5352](5352-recover-needs-a-logs-head.md), which caused it.

**How it showed.** Only the directory's head was damaged, in the only store. After `recover`, 688 cancelled runs were computed at their supplier, and deleted batches were back, with no word of either.

**Cause.** The head says how far the records are saved, and only a saved deletion or cancellation counts.

**Fix.** Such a batch comes back paused, and `recover` exits with 1. It names the run or the batch, and what was done to it: a first version named only the batch (5966). To apply the entries would be a step that cannot be undone, on the word of a record that a cut-off broker may have written alone.

**Cost.** The operator deletes or cancels those again. **Test.** `test_what_may_have_been_ended_comes_back_paused_and_is_named`.
