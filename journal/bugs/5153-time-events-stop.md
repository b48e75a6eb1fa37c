# Time events stopped once a model named the present time again

**How it showed.** A counter had 42 ticks of 100.
Found by a tester of the solver.

**Cause.** A time that was not ahead was never due, and so the model never got to name another.

**Fix.** It gets an event a moment later, and then one after each substep until it names a later time.

**Cost.** None for other models.

**Test.** `test_time_events_go_on_once_one_is_named_again`, `test_a_model_that_never_names_a_later_time_goes_on`, in `tests/fmi/run/test_solver_traces.py`.
