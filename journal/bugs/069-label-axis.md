# A figure against a label drew false trends

**How it showed.** The labels 1000, 5 and 100 were spaced evenly, in the order of the list. Runs with an empty cell
vanished.
Found by the directed tests of 0.4.0.

**Cause.** Labels are text, and text was placed as it came.

**Fix.** Labels that are all numbers get a numeric axis, and others are sorted. Empty cells have a place, `not set`.
Runs that cannot be drawn are counted under the plot.

**Cost.** None.

**Test.** `test_labels_that_are_numbers_get_a_numeric_axis` in `tests/web/test_answers.py`, in a browser.
