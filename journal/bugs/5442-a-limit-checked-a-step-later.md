# 5442: A limit that a model checks a step later fails a coupled run (open)

**Found** by the tester of the fixes to bands.

**How it shows.** A model holds its input for a step, and then checks it against an undeclared 0.9, on which the signal rests. The exact run finishes. The coupled one fails, and its error blames the model without naming the band.

**Cause.** The fix of 5401 takes only the failing step again on exact inputs. The step before it was accepted with an input above 0.9.

**Fix.** None yet. A model may hold an input for any number of steps, so one more exact step would not do.

**Tried.** After each failure, make the step before it exact too, and compute again. The test's run of 1,000 steps then finishes, after 12 new starts. But that takes back accepted steps: the reference's pilots have already taken them, and at a span's start the log has saved them. Feeding a resting signal exactly would need no going back, but changes the bits of runs that finish.

**Test.** `test_a_check_that_the_signal_always_passes_fails_no_run`, which is expected to fail.
