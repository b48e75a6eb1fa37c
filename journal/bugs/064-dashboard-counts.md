# The dashboard's counts and verdicts were its own

**How it showed.** A run that was not judged counted as broken, and one with no checks not as passed. A failed or
cancelled run's breach and figures were hidden.
Found by the directed tests of 0.4.0.

**Cause.** The page sorted verdicts into two kinds, left out runs with no rules, and showed a verdict only for a
finished run.

**Fix.** Every run has the report's verdict, reason and figures, on the batch's page and on its own. `not judged` has
its own filter.

**Cost.** None.

**Test.** `test_counts_verdicts_and_figures_are_the_reports` in `tests/web/test_answers.py`, in a browser.
