# 201: a scenario that could never start stalled, and blamed its supplier

**How it showed.** A model refuses a stop time past its data. With such a scenario the run was `stalled` for ever, while hosts started the model again and again.
So was one with a bad parameter in a group of over 65,536 outputs. Found by a tester (a model) of the limits.

**Cause.** The control start of [bug 107](107-refused-licence-failed-a-new-run.md) took the scenario's stop time, and read every output. So it failed too, and that counts as the host's trouble.

**Fix.** It is told the stop time that the probe was, and reads no more outputs than fit in a row. A scenario that fails in a different way each time, while the control passes, fails too.

A model that only computes is given the probe's instance name too, so a name that it refuses fails the run.

For a model that calls on the system the control keeps the unit's name, which another run's instance may have taken. If that fails, the model is started under two lookalikes of the unit's name and two
of the probe's, in a random order. They have other letters and digits in the same places, so nobody has taken them. If only the probe's start, the model refuses the name's form, such as its length, and the run fails.
Random lookalikes were dropped: a model that leaves a file for each name would fill its folder while its run stalls.

**What remains.** Take a model that refuses just the word `a`, and one that locks a file of that name, which another run's instance holds for now. Both fail as `a` and start under any other name.
The first run must fail, and the second must wait. A stall can be cancelled and a failure cannot be undone, so both stall. So does a refused name of under three characters, whose lookalikes may be other units'.

Giving the probe's name to every model under the default policy was tried and [undone](2941-a-locked-name-failed-a-sound-run.md): it failed sound runs.

**Cost.** A host publishes that time. A control that fails takes up to four more starts.

**Test.** `test_a_stop_time_past_a_models_data_fails_the_run_and_is_not_taken_for_its_hosts_trouble` in `tests/master/test_opening_fleet.py`. `test_hopeless_starts_fleet.py` has
the models of the names, that of the one word as expected to fail.
