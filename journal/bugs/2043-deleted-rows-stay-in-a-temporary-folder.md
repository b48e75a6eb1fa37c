# 2043: Deleted rows stay in a temporary folder

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A broker was stopped during a download. 162 MB of rows stayed in its temporary folder after `delete`.

**Cause.** The analyst exits at once when its broker goes, and nothing swept up. Uploaded forms could stay in the same way.

**Fix.** Both lie in folders that their process locks. The analyst removes its own as it exits. Unlocked ones are swept when a broker or analyst starts, and when an analyst dies under a request.
Files with no name would need no sweep, but the writers rename theirs. The data folder would let downloads fill the logs' disk.
`notes/` is swept against the directory every 10 s, after a restart too, and was left as it is.

**Cost.** None. What older releases left is not swept, as it cannot be told from files in use.

**Test.** `test_no_rows_outlast_the_process_that_wrote_them`.
