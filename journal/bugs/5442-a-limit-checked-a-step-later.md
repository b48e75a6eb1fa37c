# 5442: A limit that a model checks a step later fails a coupled run (open)

**Found** by the tester of the fixes to bands.

**How it shows.** A model holds its input for a step, and then checks it against an undeclared 0.9, on which the signal rests. The exact run finishes. The coupled one fails, and its error blames the model without naming the band.

**Cause.** The fix of 5401 takes only the failing step again on exact inputs. The step before it was accepted with an input above 0.9.

**Fix.** None yet. A model may hold an input for any number of steps, so one more exact step would not do.

**Test.** `test_a_check_that_the_signal_always_passes_fails_no_run`, which is expected to fail.
