# 2341: A run that loses its majority as it is admitted waits for it

**Open.** Found by a review of 7361b0ec's documents and journal, as K16. It stays `queued`, and its note names its brokers, though it has no data yet and others could take it.

**Cause.** Its members are [fixed before its log is made](../late-admission.md#where-admission-is-ordered), so that it never has two.

**Tried in code.** The directory admitted such a run again, on three brokers that were none of its old members. On the fake clock, with two of six brokers dead, the run finished.
When the two returned, all six halted with "record 11 of run ... was saved, and the brokers have lost it". The old members had founded their log of that name, and saved its job, before they died.

**Why it waits.** No live broker can know how far the dead ones came. A log is known only by its run's name, so two foundings of it look like one that has lost records.
Having old members drop theirs when they read the directory is not enough: logs elect and merge before a broker has read it, and every backup keeps the old log.
It would take a number for each founding, in every log's head, message and receipt. Without that, waiting is the only safe thing.

That change would gain little. The same fault stalls those brokers' open runs, which nothing may move. In the trial one such run held up the batch, with or without the change.
Without it, the run ended once its brokers were back.

**Test.** `test_a_run_whose_members_die_as_it_is_admitted_goes_to_other_brokers` in `tests/broker/admission/test_admission.py` is expected to fail.
