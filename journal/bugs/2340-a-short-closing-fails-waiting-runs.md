# 2340: A short closing fails waiting runs

**Open.** Found by a review of 7361b0ec's documents and journal, as K39. On the fake clock, a host that refused its model for 3 s failed 23 of a batch's 30 runs.

**Cause.** A new run fails once all of a supplier's hosts refuse it. Each such end makes room for the next waiting run.

**A fix would** let a refused new run wait for some minutes, as a refused licence does. That delays the plain answer to every lasting refusal, and changes what a closing means to suppliers. It was not tried.

**Test.** `test_a_short_closing_fails_no_waiting_run` in `tests/broker/admission/test_admission.py` is expected to fail.
