# 3570: A dead archive hides sound runs after a restore

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Who found it.** A tester (a model), on a real fleet, in 2 of 2 tries.

**How it shows.** A batch has lost a run or its rows since the backup. The brokers are restored while one of two archives is dead. The batch stays `stalled` until that archive is back, even empty, though the other has all its files.

**Cause.** The restored seal names an index that has been replaced. Since the fix of bug 3401, no other index is adopted until every archive has been listed.

**Why it is open.** No fix was tried in code. An index does not name the one it replaced, so it may be a lesser version, and waiting is better than adopting that.

**Test.** `test_a_restore_finds_the_later_index_in_one_archive_of_two`, expected to fail with an archive down.
