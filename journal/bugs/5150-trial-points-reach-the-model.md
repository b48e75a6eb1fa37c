# A model's assertions and delays saw trial points

**How it showed.** A tank that asserts a level below 1, and stops at 0.9, failed at a step of 10 s. In 0.7.0 a loop through `delay()` ended at 11,049 for 0.020.
Found by a tester of the solver.

**Cause.** The solver asked for a variable before each reading of the indicators. OpenModelica then checks assertions, and drops the history that a shorter try needs.

**Fix.** It asks only after an event, and at the end of a substep that has passed its test and been cut at any crossing that shows without asking. Indicators that turn only then are noted as lagging, and located with asking. Bug 5167 is what remains.

**Cost.** One more evaluation in each accepted substep of an FMI 2.0 model with indicators, and one fewer of its outputs.

**Test.** `test_a_delay_records_only_points_of_the_solution`, `test_an_assertion_sees_no_point_beyond_an_event`, `test_a_delay_records_a_jump_at_its_time`, `test_an_indicator_that_lags_has_its_event_on_time`, in `tests/fmi/run/test_solver_traces.py`.
