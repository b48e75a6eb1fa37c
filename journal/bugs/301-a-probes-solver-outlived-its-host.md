# 301: the solver of a killed probe answered every run

**How it showed.** A model starts its solver as a daemon on a fixed port. Its host was killed, or its fleet stopped, during the probe. After the next start, a run with gain 7
finished with the probe's 1.0 in every row. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** A trial's programs are a family of their own (`fmi/offspring.py`), which only the trial and its parent end, and those die together. The port's lock dies with them.

**Fix.** A killed probe leaves its trials' folders, which name their families. An agent ends those when it starts, as do `fleet kill` and `fleet down`
(`host/leftovers.py`). A probe that still lives holds its model's lock, and is left alone.

**Cost.** One look at the shelf at each start.

**What remains.** Between the death of a host outside a fleet and its next start, another agent on that machine can reach the solver.
Nothing ends what a killed `convoy qualify` or `convoy host check` leaves.

**Test.** `test_no_run_talks_to_the_solver_of_a_killed_probe` in `tests/host/test_fixed_ports.py`.
