# 158: a refused licence still failed a model that needs a parameter

**How it showed.** Found by a tester (a model) of the core, after the fix of [107](107-refused-licence-failed-a-new-run.md). The model could not start
on its defaults. Its scenario had just finished, and failed after 0.3 s while the licence server was busy.

**Cause.** The probe had never started the model, so there was no control, and that counted as one that passed.

**Fix.** If such a model could ask for a licence, which is if its library calls on the system at all, a failure stalls its run with the reason, and is believed after
10 minutes. One that only computes fails its run at once. The first fix gave that time only to builds that some run had started since their host did, and so failed a first run.

**Not built.** The last start that passed, as the control: it would run one customer's parameters in another's name.

**Cost.** A model that calls on the system, and starts neither on its defaults nor with the scenario's values, takes 10 minutes to fail its run.

**What remains.** A longer outage fails the run. Take a model whose licence server is down for a time T, and one that never starts. Until T, both give the same status to
every call that can be made, and no start is known to pass. The first run must not fail, and the second must ([201](201-a-hopeless-start-stalled.md)). So any finite patience is
wrong for a longer T, and an endless one is wrong for the second model. Only a start that has passed before could tell them apart, and a first run has none. Hosts do not keep such
starts for later runs. A model that starts on its defaults is waited for without limit.

**Tests.** `tests/master/test_opening_fleet.py`, and the last two of `test_opening.py`, which differ only in T. The last is expected to fail.
