# An input clock was never told its interval

**How it showed.** A sampled integrator gave 0 for 1.
Found by a tester of the solver.

**Cause.** FMI 3.0.2 demands `fmi3SetInterval` for fixed and tunable clocks, and nothing called it.

**Fix.** It is called during initialisation, in co-simulation too, if the library has it. A constant clock may not be told.

**Cost.** A model that depended on the call gives other rows than in 0.7.0, so its reruns differ.

**Test.** `test_a_clock_is_told_its_interval_unless_that_is_constant`, in `tests/fmi/run/test_solver_traces.py`.
