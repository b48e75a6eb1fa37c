# 177. A run that failed over an upgrade blamed its model

**How it showed.** A run under way at the upgrade failed with "does not repeat itself". Its model was one that bug 12 had made the earlier
release step wrongly. Found by a tester (a model) of operating.

**Cause.** The replay is right and the saved rows are not, so the run must fail. But the error sent the customer to the supplier.

**Fix.** For a run that an earlier release accepted, the error says so, and says to submit it again. A rerun keeps its plan's edition, so
its job is marked.

**Cost.** Such runs still fail.

**Test.** `test_the_error_says_if_an_earlier_release_began_the_run` in `tests/master/test_recovery.py`.
