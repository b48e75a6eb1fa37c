# 527. A long queue for one model kept a later run from another's free seat

**How it showed.** 400 runs waited with three seated units each. A run of another model stayed `queued` on an idle host. Found by a tester (a model) of the core.

**Cause.** A host's ledger holds 1,000 claims, and took the first by rank. A claim that is in no ledger is never due.

**Fix.** It takes whole runs in turn from the queues of each customer and set of models (`host/seats.py`).

**Test.** `test_a_long_queue_for_one_model_hides_no_claim_for_another` in `tests/master/test_seats.py`.
