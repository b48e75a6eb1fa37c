# An indicator that turned NaN hid its event

**How it showed.** A tank ended at -1.1 for 0.01.
Found by a tester of the solver.

**Cause.** NaN counted as not above zero.

**Fix.** It shortens the substep, as such a derivative does. One that was NaN at the substep's start is let be.

**Cost.** A model whose indicator truly turns NaN now fails with that reason.

**Test.** `test_an_indicator_that_turns_nan_hides_no_event`, in `tests/fmi/run/test_solver_traces.py`.
