# "188 more broke top" led to other runs

**How it showed.** With checks `top` and `stop`, the link listed 345 runs, and none that had failed or was cancelled.
Found by the directed tests of 0.4.0.

**Cause.** It searched the runs' remarks for `top:`. The links for a supplier's stalls and for a cause of failure were
as loose.

**Fix.** Each link names its group, and the list tests for that by what the count used.

**Cost.** None.

**Test.** `test_more_leads_to_the_runs_that_were_counted` in `tests/web/test_answers.py`, in a browser.
