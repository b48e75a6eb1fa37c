# 291: A code for no value ran as an engine speed

**How it showed.** An unscaled MDF channel in `1/min` fed 65534 for `Init` and 254 for `Error`. Found by a tester (a
model) of the readers, `compare` and the dashboard.

**Cause.** The unit was not known, so one name such as `Off` made the channel a list of states.

**Open.** No fix has been tried.

**Test.** In `tests/scenario/test_everyday_files.py`, by this bug's number.
