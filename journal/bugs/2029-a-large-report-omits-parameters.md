# 2029: A large batch's report omits parameters

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** The report of a cancelled sweep of 2,000 had no parameters. That of 400 had all.

**Cause.** To save time, the client did not ask about runs that had not begun, if there were over 500.

**Fix.** The threshold is gone.

**Cost.** About 1 ms for each run that has not begun. With 20,000, on one broker and three cores, the first report took 20 s and the next 3 s.

**Test.** `test_a_large_batch_is_counted_paused_and_cancelled`.
