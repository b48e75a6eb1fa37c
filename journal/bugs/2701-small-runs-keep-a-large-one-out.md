# 2701: A stream of small runs kept a large one out of a broker's memory

Found by a review of whether the wait of [206](206-a-full-heir-kept-the-run.md) always ends.

**How it showed.** In a test of the budget alone, a batch's runs took an eighth of it each. Another company's run needed six eighths, and was first in turn. It got no room while that batch had runs left, even if it was under way and came from a dead broker.

**Cause.** Each end freed too little for the large run, and the next small one took that.

**Fix.** New runs may pass the first that does not fit only as far as it will fit beside them. So it waits at most for the runs that were there when its turn came.
Letting none pass would have put a small run behind hours of large ones, beside free memory.

**Cost.** Meanwhile up to three quarters of the budget can lie unused.

**Test.** `test_a_stream_of_small_runs_goes_on_but_does_not_keep_a_large_one_out` in `tests/broker/runs/test_memory_budget.py`.
