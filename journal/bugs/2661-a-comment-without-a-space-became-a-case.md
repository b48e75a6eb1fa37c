# 2661: A comment without a space became a case

**How it showed.** `#cold, then hot` in a sheet of cases ran as a case with no settings. Found by a review.

**Cause.** Only `# ` starts a comment, as `#2` is a name and `#REF!` an error.

**Fix.** Any other name that starts with `#` is refused, with both remedies.

**Cost.** A case cannot be named `#cold`.

**Test.** In `tests/scenario/read/test_tight_comments.py`, by this bug's number.
