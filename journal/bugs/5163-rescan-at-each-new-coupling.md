# Each new coupling cost an evaluation for every state

**How it showed.** A row of 4,000 cells with diodes took 3,626 evaluations a step.
Found by a tester of limits.

**Cause.** A probe that the Jacobian did not explain led to a whole scan.

**Fix.** The columns at fault are found by probing halves. It now takes 116, 119 and 123 evaluations a step at 250, 1,000 and 4,000 states.

**Cost.** Up to half as many evaluations again, if all columns change at once. Ordering the factors still takes time that grows with the square of the states.

**Test.** `test_a_coupling_that_begins_costs_no_evaluation_for_each_state`, in `tests/fmi/run/test_solver_traces.py`.
