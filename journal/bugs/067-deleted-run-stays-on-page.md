# A deleted run stayed on an open page

**How it showed.** A run that was open, or was the baseline, kept its plots after `convoy delete`.
Found by the directed tests of 0.4.0.

**Cause.** Pages stopped asking once a run had ended.

**Fix.** The pages of a run and of a batch, and the baseline, go on asking every 5 s, and show the broker's reason. A
batch is counted again when it loses a run.

**Cost.** Up to two small requests every 5 s from each page that is in view.

**Test.** `test_a_deletion_shows_on_the_pages_that_are_open` in `tests/web/test_answers.py`, in a browser.
