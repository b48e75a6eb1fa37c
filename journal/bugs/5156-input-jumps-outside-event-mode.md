# An input's jump got no event mode

**How it showed.** `pre(u)` was 1 for 0.25.
Found by a tester of the solver.

**Cause.** Only discrete inputs were set in event mode. But inputs are constant within a step, so each change is a jump.

**Fix.** With Convoy's solver, every changed input is set in event mode.

**Cost.** One event iteration in each step with a changed input. Small exported models take up to twice the CPU.

**Test.** `test_an_input_jumps_in_event_mode_and_only_then`, in `tests/fmi/run/test_solver_traces.py`.
