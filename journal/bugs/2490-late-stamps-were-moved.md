# 2490: A binary clock's exact stamps were moved

**How it showed.** A logger woke at the first tick of a 32,768 Hz clock after each 10 ms. With a 1 ms step, 960 of 1,000 samples were fed a step before their time. Found by a tester (a model) of the fix of 2321.

**Cause.** That fix took any fine binary grid for that of shifted singles.

**Fix.** Rounding errs to both sides, and waiting does not. So some of the first times must be early. A clock that stamps the tick before is still taken for rounding, and its samples come up to one tick later. It costs nothing.

**Test.** `test_so_are_no_stamps_that_are_only_ever_late`.

**Replaced** by the fix of [2741](2741-two-readings-of-the-same-times.md). Shifted singles and binary stamps are no longer told apart. However few they are, a run whose rows depend on that is refused.
