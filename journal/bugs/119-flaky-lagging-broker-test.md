# The test of a lagging broker beside an old disk failed now and then

**How it showed.** `test_a_broker_that_lagged_and_one_with_an_old_disk_are_no_majority` failed in 7 of 31 runs, three at a time on two cores.
Found by the directed tests of 0.4.0.

**Cause.** It watched a run of the background load, and the records explain each failure without a stall:

| Failures | What became of the run |
| --- | --- |
| 5 | The load's canceller ended it, about 6 s in, so its step never rose again. Four were then deleted. |
| 1 | It finished before its step was first read. |
| 1 | It was submitted after the old disk was copied and the lagging broker killed. Neither knew it, and they rightly answered Unavailable. |

**Fix.** The test watches a long run of its own, submitted before the disk is copied. The load, the faults, the limits and the
checker are as before. It now also asserts that, once the third broker is back, the run has its newest step and goes on.
It then passed 21 of 21 runs, three at a time on four cores.

**Cost.** None.
