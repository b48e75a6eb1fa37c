# 702. A seed that was drawn from the clock in mid-run could pass the second computation

**How it showed.** A model calls `srand(seed ? seed : time(0))` when its noise begins, at step 11,000 of 12,500. With seed 0 and 1 ms of CPU a step, 2 of 8 runs finished, with different rows.
With cheap steps, and so no early second copy, all 14 runs failed, as they should. Found by a tester (a model) of bug 661's fix.

**Cause.** That fix delays only the second copy's start. An early one caught up, and could take a step within the same second.

**Fix.** An early copy is given only steps that were saved over a second ago (`master/copies/ageing.py`). As with 661, hosts whose clocks differ by about that much can still agree.

**Cost.** A run with an early copy ends a second later, and a copy that stands in has a second more to catch up.

**What failed.** A test on a fleet, which never met the race in four tries. The simulated one measures the gap itself: 9 ms before, and over a second now. The new timing also made the simulator find [655](655-a-late-answer-dropped-an-opening.md).

**Test.** `test_an_early_copy_takes_no_step_within_a_second_of_the_first` in `tests/master/test_repeats.py`.
