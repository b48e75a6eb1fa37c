# A comparison with a running baseline stayed incomplete

**How it showed.** The baseline finished, and the page still said `incomplete`.
Found by the directed tests of 0.4.0.

**Cause.** The page stopped comparing once the open run had ended, whatever the baseline did.

**Fix.** The broker says whether a comparison is final, which needs both runs to have ended. The baseline's curve is
fetched again as it grows.

**Cost.** None.

**Test.** `test_the_comparison_is_completed_when_the_baseline_finishes` in `tests/web/test_answers.py`, in a browser.
