# 3024: A comment among labels such as #1 ran as a case

**How it showed.** `#cold cases, from the old rig` ran with no settings, and `#off #3` ran too. Found by a tester (a model) of the table readers' fixes.

**Cause.** The fix of 2745 excused the first column if all its cells began with `#`, as a comment does.

**Fix.** Only a cell such as `#A12` or `#BUG-12` is excused.

**Cost.** Labels such as `#cold` are refused even in every row.

**Test.** In `tests/scenario/read/test_tight_comments.py`, by this bug's number.
