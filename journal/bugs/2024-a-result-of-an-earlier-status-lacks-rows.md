# 2024: A result that is asked for with an earlier status lacks rows

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A script kept a running run's status, waited for the end, and passed that status to `result`. It got 281 of 3,001 rows, or `Unfinished`.

**Cause.** `result` took a given status for the present one. Every other documented call takes only the id from it.

**Fix.** It asks again, unless the status shows an end, which is final. `tune` had relied on the old behaviour, and now names its last row.

**Cost.** One more request for each partial result of a run that has not ended.

**Test.** `tests/client/api/test_earlier_statuses.py`. `test_a_long_run_through_failovers_to_its_cancellation` had required just the rows of the earlier status, and now holds them between the statuses before and after.
It also requires just the rows of the status that `result` asked for.
