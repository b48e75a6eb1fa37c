# 2202: An absent supplier stops a large batch's runs that do not use it

**Open.** Found by a tester of the promises. One in ten of 1,200 runs used a supplier whose host was down. 618 of the others stayed queued beside an idle host, until it was back.

**Cause.** Runs are admitted in their order, and those that lack a host fill their batch's short queue.

**A fix would** pass over the waiting runs that need an absent supplier, without reading all 100,000 in each round, and tell each run its own reason. Merely not counting the stalled ones would give a log to every run of a batch that needs that supplier throughout. It was not tried.

**Test.** `test_an_absent_supplier_holds_up_only_those_runs_of_a_batch_that_use_it` in `tests/broker/admission/test_admission.py` is expected to fail.
