# A state event was located too late for an ideal switch

**How it showed.** A diode opened at -40 µA, and tripped a guard of 50 V in a circuit of 7.
Found by a tester of the solver.

**Cause.** Events were located to a 64th of the tolerance, and a switch magnifies what is left.

**Fix.** That last gap is narrowed along a straight line, to 2⁻³² of the substep. [Closer was worse](../solver-traces.md#how-closely-to-locate).

**Cost.** About 12 readings of the indicators for each event.

**Test.** `test_an_event_is_late_by_next_to_nothing`, `test_an_event_does_not_end_on_an_indicator_of_exactly_zero`, in `tests/fmi/run/test_solver_traces.py`.
