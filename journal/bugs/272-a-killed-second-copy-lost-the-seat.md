# 272: a killed second copy gave its run's only seat to a later run

**How it showed.** With `seats = 1`, one SIGKILL during the second computation stalled the run until a later one had ended. Found by a tester (a model) of the hosts.

**Cause.** The replacement was asked for at a later tick, and waited for a grant.

**Fix.** It is started at once, as a lost working copy's is.

**Cost.** None.

**Test.** `tests/master/test_repeats_fleet.py`.
