# A model with ideal friction stood at one instant

**How it showed.** `Rotational.HeatLosses`, of the Modelica Standard Library, did not get past its start.
Found by a tester of the solver.

**Cause.** Its clutches switch on rounding noise, and each event was located, 1e-15 s after the last. Beyond that, an indicator that is only noise seemed to bend, and held each step at a million substeps.

**Fix.** After 64 events at one instant, the next waits for the end of a substep of 2⁻²³ of the step. Bending may shorten 256 deep substeps in vain in one step. The model now ends in about a second, and agrees with OpenModelica's own simulation.

**Cost.** Such events are late by up to that substep.

**Test.** `test_events_that_repeat_on_noise_are_left_behind`, `test_events_that_repeat_for_good_fail_the_run_after_few_evaluations`, `test_an_indicator_that_is_only_noise_does_not_stall_a_step`, in `tests/fmi/run/test_solver_traces.py`.
