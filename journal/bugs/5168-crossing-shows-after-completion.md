# A crossing that showed only once a step was complete came after its row

**How it showed.** `CharacteristicIdealDiodes`, of the Modelica Standard Library, had a current of 126 A for 0 in one row.
Found by a tester of the solver.

**Cause.** The export's indicator turns only at the second evaluation of a point. The standard's loop reads indicators after `CompletedIntegratorStep`, and ours did not.

**Fix.** It now does, and a crossing there is an event before the row.

**Cost.** One reading of the indicators in each substep, and one fewer in each step.

**Test.** `test_a_crossing_that_shows_only_once_a_step_is_complete_comes_before_its_row`, in `tests/fmi/run/test_solver_traces.py`.
