# 434. While a probe waited for a seat, any change of policy ended the run that held it

**How it showed.** A library was installed again, so its model went off offer, and its probe waited for a long run's seat. Batches were refused meanwhile, and an edit of another
model's `seats` had that run replay from step 0. Found by a tester (a model) of the fix of 109, which made a window of a second last as long as a run.

**Cause.** Running units were judged against the offers, and the model had none.

**Fix.** They are judged against what the model's last probe found, so a closing still ends them. The refusals were [bug 428](428-runs-were-refused-during-a-probe.md).

**Cost.** Runs that wait for the probe show as `stalled`, and not `queued`.

**Test.** `test_a_probe_that_waits_for_a_runs_seat_ends_no_run_and_refuses_none` in `tests/host/admission/test_seats_and_probes_fleet.py`.
