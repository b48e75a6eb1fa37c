# 3161: A large batch's page ignored limits that unended runs broke

**How it showed.** A tester of the answers paused a batch of 10,001 runs, of which 9 had broken a limit. `report` said so. The page said "none broke a limit".

**Cause.** The tally judged only ended runs, and the table got only those that the tally kept. 2560 had mended the failed and cancelled ones alone.

**Fix.** Every run that has begun, and that the tally has yet to count, is judged as in a small batch. Those that broke a limit are added to the count. That is done under the tally's lock, as another viewer's request may count the same run's end meanwhile.

**Cost.** A summary for each request, and the judging of the runs under way.

**Test.** `test_a_large_batch_counts_a_limit_that_a_run_under_way_broke_and_does_so_once` in `tests/web/test_night.py`.
