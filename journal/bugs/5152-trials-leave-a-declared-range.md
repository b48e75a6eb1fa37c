# Nudges and trial points left a state's declared range

**How it showed.** A full battery with `max = 1` was evaluated at 1.0000017, and its square root failed the run.
Found by a tester of the solver.

**Cause.** The solver did not read `min` and `max`.

**Fix.** Nudges turn away from an edge. A stage beyond one by more than the tolerance shortens the substep, and a nearer one is put on the edge. A state that still moves outwards there does leave.

**Cost.** A very stiff state whose input jumps near its range's edge must resolve the transient: 430 evaluations a step for 6.

**Test.** `test_no_trial_leaves_a_declared_range`, `test_a_declared_range_is_no_limiter`, in `tests/fmi/run/test_solver_traces.py`.
