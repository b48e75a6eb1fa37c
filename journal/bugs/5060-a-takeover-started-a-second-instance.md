# 5060: A takeover of a failing run started a second instance (fixed)

**How it showed.** A model with a shared path and no `seats` may have one instance. Another unit failed the run, and the master died while the rows were computed again. The model then had two. Found by a tester of limits.

**Cause.** The new master knows of no failure, so it wants a working copy. The second copy could not yet stand in, as it had not been attached, so a new one started beside it.

**Fix.** Such a group gets no new copy while its second one may be alive. That one stands in once it is attached, or else is ended first.

**Cost.** The failure is still not in the log, so the new master finds it again. That costs the group a further replay, which `recoveries` lists. The tester's case objects to that entry too.
A saved failure would not be enough: its second try needs the failing step's inputs, which no row holds.

**Test.** `test_a_takeover_of_a_failing_run_starts_no_second_instance`.
