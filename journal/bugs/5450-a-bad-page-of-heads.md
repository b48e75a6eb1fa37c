# 5450: A bad page among ended runs' heads lies unseen, and can halt a cluster (fixed)

**Found** by a tester of the last fixes. It is what the fix of 5286 left.

**How it shows.** With 800 ended runs, one broker has a zeroed page in the table `heads`. It restarts and says `up`. When a second is refilled, or has a bad page too, all three halt as `data lost`. That showed in 3 of 4 tries.

**Cause.** A start reads no shelved head. When one is read at last, SQLite answers "malformed", and `Disk._query` notes damage of the whole store before the spare is tried.

**Fix.** A start has SQLite check the pages of that table, so a bad one shows before the broker says `up`. Under a running broker, a read that fails for any reason falls back on the spare. Nothing is mended beside a bad page, as that write would cost the store; the log asks for a restart.

**A wrong guess** was that the check at a start would do. A page that was zeroed under a running broker still halted the cluster in 1 try of 1, and 0.7.0 passed that, having its heads in memory.

**Cost.** 0.3 s of each start for a million ended runs, with the table in the page cache. Cold, it reads about 290 MB.

**Left.** As in 0.7.0, a write to a page that went bad under a running broker has the store set aside.

**Tests.** `tests/log/test_bad_page_of_heads.py`.
