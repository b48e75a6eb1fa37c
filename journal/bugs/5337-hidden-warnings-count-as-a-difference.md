# 5337: `warnings = false` on one host failed sound runs (fixed)

**Found** by a tester of the core.

**How it showed.** A supplier has edited one host of two. Three runs of three fail, as the model "warned in other steps than before".

**Cause.** `host/copy.py` drops hidden warnings, and the master takes that for a copy that did not warn.

**Fix.** A block says for which steps a unit's warnings are hidden, and a start likewise. The master compares only what neither copy hides. The mark is a further row of bits beside the warnings', so drafts and takeovers keep it with no record of its own.

**Cost.** A bit for each step of a hidden unit, but for blocks that pass through a mailbox, which never hold a warning. While hosts disagree, the count is that of the copy that gave the rows. A branch does not inherit the marks, so one from such a run can still fail.

**Test.** `test_a_run_finishes_while_only_one_host_hides_them`.
