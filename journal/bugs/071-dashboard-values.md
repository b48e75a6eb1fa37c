# The dashboard dropped or changed values

**How it showed.** Columns were cut at 40, an infinite peak was `none`, integers above 2^53 had other digits, and a run
that ended after 3 s had a "Whole run" of 20 min.
Found by the directed tests of 0.4.0.

**Cause.** A fixed cut; JSON, which has no infinity and which browsers read into doubles; and a forecast that multiplied
by the planned steps.

**Fix.** The limit is on values, 400,000, and the page says how many columns it leaves out. Such numbers travel as text,
in plots' legends and comparisons too. The forecast takes the run's own steps, also in `convoy explain`.

**Cost.** Answers with values take one more pass in Python.

**Test.** `test_every_figure_has_its_column_and_its_true_value` and
`test_the_whole_of_a_run_that_ended_early_is_what_it_took` in `tests/web/test_answers.py`, in a browser.
