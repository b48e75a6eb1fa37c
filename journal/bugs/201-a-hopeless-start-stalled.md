# 201: a scenario that could never start stalled, and blamed its supplier

**How it showed.** A model refuses a stop time past its data. With such a scenario the run was `stalled` for ever, while hosts started the model again and again.
So was one with a bad parameter in a group of over 65,536 outputs. Found by a tester (a model) of the limits.

**Cause.** The control start of [bug 107](107-refused-licence-failed-a-new-run.md) took the scenario's stop time, and read every output. So it failed too, and that counts as the host's trouble.

**Fix.** It is told the stop time that the probe was, and reads no more outputs than fit in a row. A scenario that fails in a different way each time, while the control passes, fails too.

**What remains.** The control keeps the unit's name. A model that refuses that name stalls its run, with the supplier's reference to the error.

**Cost.** A host publishes that time.

**Test.** `test_a_stop_time_past_a_models_data_fails_the_run_and_is_not_taken_for_its_hosts_trouble` in `tests/master/test_opening_fleet.py`.
