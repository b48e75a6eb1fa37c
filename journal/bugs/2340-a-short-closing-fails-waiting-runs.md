# 2340: A short closing fails waiting runs

Found by a review of 7361b0ec's documents and journal, as K39. On the fake clock, a host that refused its model for 3 s failed 23 of a batch's 30 runs.

**Cause.** A new run failed once all of a supplier's hosts refused it. Each such end made room for the next waiting run.

**Fix.** A refused new run gives up its places and seats, shows `stalled` with the host's words, and asks again with each new offer, and [in its turn](2942-refused-runs-starved-sound-ones.md). It fails once that has lasted 5 minutes.
On each broker, a batch's runs that have a model in common [share that count](2943-a-closed-models-runs-did-not-fail.md). Meanwhile the refused runs fill [their model's queue](2202-an-absent-supplier-stops-a-large-batch.md), so no more are admitted.

| Not built | Why |
| --- | --- |
| Waiting for ever, as runs under way do | A model that is withdrawn for good would leave a batch that never ends. |
| A count for each run | With a queue of 24, failing 100,000 runs would take two weeks. |
| A count for each reason | A reason can quote a run's own values, which comes to the same. |

**Cost.** A lasting refusal fails a run 5 minutes later than it did, and a new master counts afresh. Each refusal is a line in a host's audit log.

**Tests.** `test_a_short_closing_fails_no_waiting_run` and `test_a_lasting_closing_fails_a_whole_batch_after_one_wait` in `tests/broker/admission/test_admission.py`.
