# 2341: A run that loses its majority as it is admitted waits for it

**Open.** Found by a review of 7361b0ec's documents and journal, as K16. It stays `queued`, and its note names its brokers, though it has no data yet and others could take it.

**Cause.** Its members are [fixed before its log is made](../late-admission.md#where-admission-is-ordered), so that it never has two.

**A fix would** let the directory take back an admission that was never opened, and have the old members drop their logs of that name. It was not tried.

**Test.** `test_a_run_whose_members_die_as_it_is_admitted_goes_to_other_brokers` in `tests/broker/admission/test_admission.py` is expected to fail.
