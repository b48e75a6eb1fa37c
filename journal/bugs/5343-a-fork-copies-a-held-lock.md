# 5343: A forked client hangs while a thread fetches a table

**Found** by a tester of the clients.

**How it shows.** One thread exports a batch with shared tables. Seven of eight processes that were forked meanwhile hung in `client.result`.

**Cause.** `wire/jobs/fetch_job.py` has one `TableCache` for the process, whose lock is held during a request, and is copied so.

**Fix.** A child gets a new cache. **Cost:** it fetches a table again.

**Test.** `test_the_child_gets_a_table_too`.
