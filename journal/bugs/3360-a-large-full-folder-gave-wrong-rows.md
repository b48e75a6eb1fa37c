# 3360: A large shared folder whose disk stayed full gave wrong rows (fixed)

**This mechanism was deleted in 0.7.0.** See [two copies, and few watchers](../open-models.md).

**How it showed.** A model's shell wrote a scratch file in a shared folder that also held 1,200 tables. With the disk full from the start, the run finished with zeros. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** Only 1,000 entries were looked at. A larger tree counted as unchanged if its disk had been full all along, as it has for every rebuilt instance.

**Fix.** The limit is gone. Counting every large tree as changed would stall models that only read tables.

**Cost.** While a disk is full, an instance that [may write unseen](3362-a-full-shared-disk-stalled-others.md) walks its shared tree there before each answer.

**Test.** `test_a_large_tree_counts_once_a_file_deep_in_it_has_changed`. It replaces one that asked for the old rule.
