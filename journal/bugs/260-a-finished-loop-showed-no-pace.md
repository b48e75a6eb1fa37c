# 260: a finished run's loop showed 0.0 steps a round trip

**How it showed.** In a rerun of the public FMUs, the status of finished runs gave their loop 0.0 steps a round trip, and no round trips.
The rows were right. Found by a tester (a model) of the public FMUs. It was never released.

**Cause.** The status took the round trips from the working copies' hosts. Those copies now end once the last row is saved, to make room
for the run's second computation.

**Fix.** A loop remembers the last round trip to each supplier. Only the status reads that.

**Cost.** One small dictionary for each loop and tick; not measured. The figure of a finished run is a mean over its whole time, which now
includes the wait for the second computation.

**Test.** `test_a_loop_keeps_its_figures_while_the_run_is_computed_again` in `tests/master/test_stepping.py`.
