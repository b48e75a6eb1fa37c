# 2560: A large batch's page said that none broke a limit when some did

**How it showed.** Found by a tester of the answers. Of 10,001 runs, 7 broke a limit and then failed or were cancelled. The headline said `none broke a limit`.

**Cause.** The tally judged only finished runs, and counted all others as `did not finish`.

**Fix.** It judges every ended run that has a row, as `report` does.

**Cost.** Those runs' rows are now read, once.

**Test.** `test_a_large_batch_counts_the_limits_that_unfinished_runs_broke` in `tests/web/test_night.py`.
