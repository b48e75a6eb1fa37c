# 158: a refused licence still failed a model that needs a parameter

**How it showed.** Found by a tester (a model) of the core, after the fix of [107](107-refused-licence-failed-a-new-run.md). The model could not start
on its defaults. Its scenario had just finished, and failed after 0.3 s while the licence server was busy.

**Cause.** The probe had never started the model, so there was no control, and that counted as one that passed.

**Fix.** If such a model could ask for a licence, which is if its library calls on the system at all, a failure stalls its run with the reason, and is believed after
10 minutes. One that only computes fails its run at once. The first fix gave that time only to builds that some run had started since their host did, and so failed a first run.

**No limit for a call that has passed before.** Two cases need no control, as the failing call is known to be sound:

- A rerun whose original saved row 0, on the same platforms.
- A failure to load or instantiate, which is where most models draw a licence, once this broker has started a run with the same names, builds and groups. Nothing else of a scenario reaches those calls. So a sweep outlasts
  an outage that begins in its middle. The broker keeps a hash for each of about 10,000 such line-ups, in memory.

If the licence never returns, such a run stalls with the reason until it is cancelled, as that of a model with a control does.

**Not built.** The last start that passed, as the control: it would run one customer's parameters in another's name.

**Cost.** A model that calls on the system, and starts neither on its defaults nor with the scenario's values, takes 10 minutes to fail its run.

**What remains.** A longer outage still fails a first run, one whose broker has restarted since, and one whose licence is drawn after its parameters are set. Take a model whose licence server is down for a time T, and one that never starts. Until T, both give the same status to
every call that can be made, and no start is known to pass. The first run must not fail, and the second must ([201](201-a-hopeless-start-stalled.md)). So any finite patience is
wrong for a longer T, and an endless one is wrong for the second model. Only a start that has passed before could tell them apart, and a first run has none.
A model that starts on its defaults is waited for without limit.

**Tests.** `tests/master/test_opening_fleet.py`, and three in `test_opening.py`. Two cases of `test_a_call_that_has_passed_before_is_waited_for_without_limit` failed without that rule.
`test_it_outlasts_a_longer_outage` is expected to fail, and differs only in T from the test before it.
