# 4060: Tidying removed the last sound copy

**How it showed.** Deleting a run rewrote a shared file. If the new file was then damaged in every archive, brokers removed the old one unread, and the batch's other runs were lost.

**Fix.** [Nothing is rewritten, and brokers remove nothing](../add-only-archive.md).

**Test.** `test_deleting_a_run_rewrites_and_removes_nothing_that_its_batch_needs`.
