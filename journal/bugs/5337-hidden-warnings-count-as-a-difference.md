# 5337: `warnings = false` on one host fails sound runs (open)

**Found** by a tester of the core.

**How it shows.** A supplier has edited one host of two. Three runs of three fail, as the model "warned in other steps than before".

**Cause.** `host/copy.py` drops hidden warnings, and the master takes that for a copy that did not warn.

**Fix.** None yet. A copy should say that its warnings are hidden, and those should not be compared.

**Test.** `test_a_run_finishes_while_only_one_host_hides_them`, which is expected to fail.
