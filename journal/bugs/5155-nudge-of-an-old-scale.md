# A rescaled state was nudged by its old scale

**How it showed.** A pressure of 1e7 became a share of 0.5, was evaluated at 10, and failed the run.
Found by a tester of the solver.

**Cause.** Nudges changed only with a new Jacobian.

**Fix.** Before each probe, a nudge is cut to about a thousandth of its state's present size.

**Cost.** None.

**Test.** `test_a_rescaled_state_is_nudged_by_its_new_scale`, in `tests/fmi/run/test_solver_traces.py`.
