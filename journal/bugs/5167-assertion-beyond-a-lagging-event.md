# An assertion can trip beyond the event of a lagging indicator

**How it showed.** A model that stops a variable at 1.3 and asserts it below 1.5 fails at a long step, if no derivative needs that variable.
Found by the fixer of bug 5150.

**Cause.** OpenModelica works out such a variable only in the calls that also check assertions and record for `delay`. Its indicator is ±1, so nothing foretells the crossing. Reading it at the substep's end also drops a substep's worth of `delay`'s history, which the model then extrapolates.

**Fix.** Open. No call shows the crossing without those effects, and none is allowed after an Error. The run fails with the model's message, and a shorter step avoids it.

**Cost.** None.

**Test.** `test_an_assertion_sees_no_point_beyond_the_event_of_a_lagging_indicator`, in `tests/fmi/run/test_solver_traces.py`. It is expected to fail.
