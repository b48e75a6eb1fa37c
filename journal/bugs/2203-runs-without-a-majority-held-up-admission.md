# 2203: Runs without a majority held up admission

**How it showed.** Found by a tester of the promises. Two of six brokers died, and a fifth of a large batch's first runs rightly stalled. Its waiting runs were never admitted, and another company's went one at a time.

**Cause.** Every run with no master counted as about to ask hosts for places, against its own batch's queue and all that ranked later.

**Fix.** A run does not count while its members are such that none would be admitted on them. Since it is the admission's own test, no stream of runs can be admitted and then left uncounted, as it could under a time limit.
The first form counted only dead members. It missed one that is dead beside one that has rebooted, and has no vote.

**Cost.** While a broker is away, each round looks up the members of the large batches' unended runs. It goes by their first members, so a log that has moved since can be counted wrongly.

**Test.** `test_runs_that_have_lost_their_majority_hold_up_no_others` in `tests/broker/admission/test_admission.py`.
