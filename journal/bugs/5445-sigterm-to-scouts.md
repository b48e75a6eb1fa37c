# 5445: SIGTERM to its scouts failed a coupled run (fixed)

**Found** by the tester of the fixes to bands.

**How it showed.** After twelve plain `kill`s of its scouts, a run failed as if its model used files.

**Cause.** The fix of 5403 accepted only SIGKILL as coming from outside. Any other signal was a strike while a new scout repeated the span.

**Fix.** Only the signals of faults count against a model. The seal lets it neither send a signal nor set a timer, so all others come from outside.

**Cost.** None known.

**Test.** `test_scouts_that_get_sigterm_are_not_held_against_their_model`.
