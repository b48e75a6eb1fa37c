# 297: A tolerance in rpm was refused over a signal in Hz

**How it showed.** `compare --abs-tol 0.01 --abs-tol "a.*=5 rpm"` exits with 2 if the unit also has an unchanged signal
in Hz. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** Since the fix of 218, a frequency that a pattern picks may be a rate of turning.

**Fix.** Such a signal is compared by its bits, and the doubt is raised only if they differ.

**Cost.** The refusal comes after the rows are read. The tester's test asked that the general tolerance count for the
signal in Hz; that would be wrong for a speed in Hz, so it was replaced by one of a whole comparison.

**Test.** In `tests/client/compare/test_tolerances.py`, by this bug's number.
