# 5180: A saturation flag failed a run

**Found** by the second tester of the solver's fixes. 0.7.0 is right: the fix of 5171 caused it.

**How it showed.** An OpenModelica export with `lim = min(x, 2); saturated = x > lim` failed in step 1, after a million substeps.

**Cause.** Its indicator compares a fresh `x` with an old `lim`, so it seems to cross a moment after each catching up, and turns back on asking.
Since 5171 that was never noted as lagging, as a `delay` does it too. So each substep ended at the next false crossing.

**Fix.** After 32 such crossings in a step, with no event between, the model is asked at the end of the whole substep, which shows the lag. A `delay` turns back only once for each jump.
The count starts again in each step, so saved states are as before.

**Cost.** Up to 32 searches in vain in a step, until the lag is noted. A model with more than 32 delayed jumps in a step, and no event between, could meet 5171 again.

**Test.** `test_a_saturation_flag_is_not_taken_for_a_delay`, in `tests/fmi/run/test_solver_delays.py`.
