# 5985: The checkers let a cancelled run finish

**Found** by the tester of the fix of [4223](4223-cancel-dropped-drafts.md), which caused it. The product was right in all 35 runs.

**How it showed.** A cancel's answer may show a run that still confirms its drafts. Neither checker demanded anything more of such a run, and the rig flagged a sound one at its next status.

**Fix.** Both now demand that it never finishes. It can still fail, if its second computation differs.

**Test.** `a_confirming_run_finishes`, among the doctored records of `tests/promises/test_checker.py`.
