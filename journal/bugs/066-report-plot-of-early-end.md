# The HTML report drew two points for a run that ended early

**How it showed.** A run that ended at 97 s of 36,000 had a straight line for its curve.
Found by the directed tests of 0.4.0.

**Cause.** The judge spaces a plot's points by the planned steps, so that it can add to them as rows are saved.

**Fix.** If that spacing is over twice what the rows call for, or the notes reach past them, the plot is made afresh.

**Cost.** Such a run's rows are read once more for each plotted check.

**Test.** `test_the_html_report_draws_the_curve_of_a_run_that_ended_early` in `tests/web/test_answers.py`, in a browser.
The property test in `tests/judge/test_evaluation.py` now checks every plot.
