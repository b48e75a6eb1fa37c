# 5960 to 5965: What the second fixes at limits and kinks left

**Found** by the tester of the fixes of [5880](5880-states-were-pushed-past-their-limits.md) and [5884](5884-a-check-valve-gave-wrong-levels.md).

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 5964, 5962 | A valve that ran shut had no event, if the basin that it feeds ran dry with it. The fix caused that. | If one state could not pass its edge, all went back. | Each is tried by itself. |
| 5963 | A tank with `h / (h + 1e-14)` still ran away. | It passed for a dead stop, whose slope beyond was not looked at. | No state passes if that points outwards. |
| 5965 | A tank that answers Error below its `min` failed, for a smooth and unrelated indicator. The fix caused that. | The solver looked beyond the edge for any indicator. | For a state that slows down, it looks only if an indicator's line crosses zero there, or if one is -1, 0 or 1. |
| 5960 | A check valve between unequal tanks made 2% more volume. | A share of over two tolerances was not taken back. | It is, if the neighbour's own defect shows that it got it. |

All about edges is now in `edges.c`. **Cost:** one evaluation for each state that arrives.

**5961 is open.** An open check valve whose gap is under a nudge takes 130 to 3,000 times the evaluations that it did when its levels were wrong. Each new Jacobian is kinked again, so substeps stay short, and a step of a day fails on its million substeps. CVode iterates, and has no such trouble.

**Tests.** In `tests/fmi/run/test_solver_at_limits.py`, by these numbers. That of 5961 is expected to fail.
