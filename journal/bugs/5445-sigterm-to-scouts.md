# 5445: SIGTERM to its scouts fails a coupled run (open)

**Found** by the tester of the fixes to bands.

**How it shows.** After twelve plain `kill`s of its scouts, a run fails as if its model used files.

**Cause.** The fix of 5403 accepts only SIGKILL as coming from outside. Any other signal is a strike while a new scout repeats the span.

**Fix.** None yet. `was_killed` could accept other signals, but a model can also send them to itself.

**Test.** `test_scouts_that_get_sigterm_are_not_held_against_their_model`, which is expected to fail.
