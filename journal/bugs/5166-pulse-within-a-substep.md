# A pulse within one substep is missed if its indicator only jumps

**How it showed.** A pulse of 0.1 s in a step of 1 s leaves no trace.
Found by reading the manual.

**Cause.** An indicator of ±1 is the same at every point that is tried, and so are the derivatives. Nothing tells this model from one with no pulse.

**Fix.** Open. Bending finds the pulses of smooth indicators, and short substeps those that an event begins (bug 5157). For the rest, any finite set of points can miss one, so more points would only cost time. A shorter step is that remedy.

**Cost.** None.

**Test.** `test_a_pulse_whose_indicator_only_jumps_is_seen`, in `tests/fmi/run/test_solver_traces.py`. It is expected to fail.
