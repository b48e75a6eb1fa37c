# 3162: Runs that ended behind 1,000 queued ones were never seen

**How it showed.** A tester of the answers submitted 9,990 runs whose supplier was away, and behind them 20 that finished and broke a limit. The page said "none broke a limit", and listed none of them.

**Cause.** The tally stopped at 1,000 queued runs, as runs were admitted in order until 2202.

**Fix.** The summary says how many runs have ended, and the tally searches until it has counted so many. A search that runs out of time goes on from its place in the next request, with the goal that it began with. A rising goal would send it through the whole queue for runs that had ended behind it.

**Cost.** While runs end behind a queue, the page reads that queue's statuses, for up to 3 s a request. A batch that ends in order is asked less than before.

**Test.** `test_a_large_batch_finds_the_runs_that_ended_behind_a_queue` in `tests/web/test_night.py`. `test_a_large_batch_lists_some_runs_and_counts_each_once` now expects 75 runs to be asked for, not 90.

**The same in `watch`.** It asked only for a batch's first 1,000 queued runs, so it and `--wait` showed later ones as `queued` after their end. It now asks for all again after ten times what that last took, and at least every 30 s. `tests/client/api/test_long_queues.py` shows it. A search of the client, the commands and the dashboard for uses of `queued` found no third place that stops at a queue.
