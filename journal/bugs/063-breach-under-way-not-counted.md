# The dashboard said "none broke a limit" while one had

**How it showed.** One run had passed, and a long one was outside its limit. `report` counted it, and the dashboard did
not.
Found by the directed tests of 0.4.0.

**Cause.** The dashboard judged only runs that had ended, and counted their verdicts in the browser.

**Fix.** It assembles the same report as `convoy report`, over all runs, and shows that report's counts.

**Cost.** While a batch's page is open, its running runs are judged again and again. Each round is followed by a rest of
five times its length, from 1 to 30 s, so a breach can show that much later.

**Test.** `test_a_run_under_way_that_has_broken_its_limit_is_counted` in `tests/web/test_answers.py`, in a browser.
