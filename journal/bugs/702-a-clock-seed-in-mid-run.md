# 702: a seed that is drawn from the clock in mid-run can pass the second computation (open)

**How it shows.** A model calls `srand(seed ? seed : time(0))` when its noise begins, at step 11,000 of 12,500. With seed 0 and 1 ms of CPU a step, 2 of 8 runs finished, with different rows.
With cheap steps, and so no early second copy, all 14 runs failed, as they should. Found by a tester (a model) of bug 661's fix. It is no regression.

**Cause,** from reading the code. That fix delays only the second copy's start. An early one catches up, and trails by one save and 64 steps, so it may take a step in the same second.

**Why it is open.** No fix was tried. `Repeats.feed` could give an early copy only rows that were saved over a second ago.

**Test.** `test_so_does_one_that_is_drawn_in_mid_run` in `tests/promises/test_computed_twice.py`. It depends on a race, and has not been seen to fail: it passed four times on busy cores, as the tester's own script did once.
