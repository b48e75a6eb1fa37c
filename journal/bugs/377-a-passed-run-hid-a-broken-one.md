# 377: In the dashboard's plot, a run that passed hid one that broke a limit

**How it showed.** Where two runs shared a point, it was green and opened the one that passed. Found by a tester (a
model) of the clients.

**Cause.** Points were drawn, and thinned, in the order of the list.

**Fix.** Runs that did not pass are drawn last, and thinned on their own.

**Cost.** Up to 4,000 points in place of 2,000.

**Test.** In `tests/web/test_batch_table.py`, by this bug's number.
