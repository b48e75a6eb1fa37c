# 301: the solver of a killed probe answered every run

**How it showed.** A model starts its solver as a daemon on a fixed port. Its host was killed, or its fleet stopped, during the probe. After the next start, a run with gain 7
finished with the probe's 1.0 in every row. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** A trial's programs are a family of their own (`fmi/offspring.py`), which only the trial and its parent end, and those die together. The port's lock dies with them.

**Fix.** A killed probe leaves its trials' folders, which name their families. An agent ends those when it starts, as do `fleet kill` and `fleet down`
(`host/leftovers.py`). A probe that still lives holds its model's lock, and is left alone.

**Cost.** One look at the shelf at each start.

**Second fix.** Another agent could still reach that solver, and nothing ends what a killed `convoy qualify` or `convoy host check` leaves.
A port at which a program with a model's mark listens counts as taken, and the message names that process.

**Third fix.** Only a probe or `convoy reference` looked for such a program at a `connect`, so a run that dialled before it bound could still reach it. Now every instance does.
The look is shared, and made at most once a second. It reads only the descriptors of marked processes, and none if all of those are the host's own.
A solver that is started and left within one second is noticed at the first dial after that second. The program lives until someone ends it, and the run waits and says so in its host's log.

**Tests.** `test_no_run_talks_to_the_solver_of_a_killed_probe` in `tests/host/sandbox/test_fixed_ports.py`, `test_no_instance_asks_a_solver_that_a_killed_command_has_left` in `tests/host/sandbox/test_real_ports.py`,
and `test_none_reaches_a_solver_that_was_left_on_a_real_port` in `tests/fmi/sandbox/test_switchboard.py`.
