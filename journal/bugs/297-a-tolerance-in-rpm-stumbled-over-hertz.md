# 297: A tolerance in rpm was refused over a signal in Hz

**How it showed.** `compare --abs-tol 0.01 --abs-tol "a.*=5 rpm"` exits with 2 if the unit also has an unchanged signal
in Hz. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** Since the fix of 218, a frequency that a pattern picks may be a rate of turning.

**Open.** No fix has been tried.

**Test.** In `tests/client/test_tolerances.py`, by this bug's number.
