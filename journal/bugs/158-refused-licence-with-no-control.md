# 158: a refused licence still failed a model that needs a parameter

**How it showed.** Found by a tester (a model) of the core, after the fix of [107](107-refused-licence-failed-a-new-run.md). The model could not start
on its defaults. Its scenario had just finished, and failed after 0.3 s while the licence server was busy.

**Cause.** The probe had never started the model, so there was no control, and that counted as one that passed.

**Fix.** Hosts say which such builds some run has started. A failure of one of those stalls its run with the reason, and is believed after 10 minutes.

**Not built.** The last start that passed, as the control: it would run one customer's parameters in another's name.

**Cost.** A bad parameter of such a model takes 10 minutes to fail its run.

**What remains.** A longer outage fails the run. So does a short one, if no run has started the build since its hosts started: nothing then tells
it from a model that never starts.

**Test.** `tests/master/test_opening_fleet.py`, which also has what remains as expected to fail.
