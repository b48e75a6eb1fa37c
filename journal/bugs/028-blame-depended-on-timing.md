# 28: of two units that failed in one step, the nearer was blamed

**How it showed.** One unit erred and another gave a NaN at step 5. The error named whichever had the shorter round trip.
Found by the directed tests of 0.4.0.

**Cause.** The first report ended the run at step 4, and the other group was never fed step 5, or its answer came too late.

**Fix.** The first group in the plan is named. So before a run fails, every group ahead of the failed one attempts that step too.

**Cost.** A round trip at the end of a failing run, or a recovery if such a group is lost just then.

**Test.** `tests/master/test_failures.py`.
