# 5621: a quicker method for the solver was silently wrong

**Undone, and never released.** **Found by** the tester of [that change](../solver-course.md), in 15 minutes. Each case showed on a fleet, and passed its control.

| Model | Right | Before | With the change |
| --- | --- | --- | --- |
| A mass swings into a stop made of `max()`, at any tolerance | 0.750 | 0.750 | 1.082 |
| A delay with no event indicator | 0.632 | 0.632 | 0.432 |
| A state runs away from a rest at 300 | 0.855 | 0.855 | 0.296 |
| Events of a smooth, narrow indicator | 81 | 81 | 72 |
| A small loss adds up in a state near 1 | | 0.001% off | 0.8% off |
| A 50 Hz rectifier at steps of 0.1 s | 21.4 | 17.3, which is bug 5166 | 0 |

**Cause.** The course is exact for a linear model, so a substep could span eight time constants. If none of its stages met the nonlinear part, the error seemed to be 0. The old method's short substeps through each transient had looked there, at no request of ours.

**Fix.** The change is undone. The tester named a guard for each case, but those would be the sixth to eighth, and the first takes back the long substeps that were the gain. **Cost:** the solver's night makes 39,000 steps a second, and not 50,000.

**Test.** `test_solver_between_stages.py`, whose three cases fail with the change.
