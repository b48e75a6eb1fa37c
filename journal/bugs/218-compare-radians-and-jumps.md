# 218: `compare` passed a change in 1/min and a lost last jump

**How it showed.** A tolerance in rpm gave way to a looser one for a signal in `1/min`. With `--time-tol`, an ending of
100, 0, 0 passed for 100, 0, -190. Found by a tester (a model) of the readers.

**Cause.** The radian made the two units different quantities. A jump that was over counted as a pace.

**Fix.** A rate that differs only by the radian is refused like any unit that may be meant. A move before the last step
counts for at most twice the next largest. Asking only for movement in the last step was rejected, since any noise gives
that.

**Cost.** A late staircase that lacks its last stair may now differ.

**Test.** `test_nor_does_a_jump_that_is_over` and the one after it in `tests/client/compare/test_tolerances.py`. The property
test's plain model has the same new rule.
