# 301: the solver of a killed probe answered every run

**How it showed.** A model starts its solver as a daemon on a fixed port. Its host was killed, or its fleet stopped, during the probe. After the next start, a run with gain 7
finished with the probe's 1.0 in every row. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** A trial's programs are a family of their own (`fmi/offspring.py`), which only the trial and its parent end, and those die together. The port's lock dies with them.

**Fix.** A killed probe leaves its trials' folders, which name their families. An agent ends those when it starts, as do `fleet kill` and `fleet down`
(`host/leftovers.py`). A probe that still lives holds its model's lock, and is left alone.

**Cost.** One look at the shelf at each start.

**Second fix.** Another agent could still reach that solver, and nothing ends what a killed `convoy qualify` or `convoy host check` leaves.
A port at which a program with a model's mark listens counts as taken, and the message names that process.

**What remains.** Such a program lives until someone ends it. Only a probe or `convoy reference` looks for it at each `connect`. So a run can still reach
one if it dials before it binds, and was not seen to need that port.

**Tests.** `test_no_run_talks_to_the_solver_of_a_killed_probe` in `tests/host/test_fixed_ports.py`, and `test_no_instance_asks_a_solver_that_a_killed_command_has_left` in `tests/host/test_real_ports.py`.
What remains is expected to fail in `tests/fmi/test_switchboard.py`.
