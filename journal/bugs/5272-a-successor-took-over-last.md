# 5272: A successor took over `last`

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** `convoy report` judged one run of an older batch, and passed a night that had broken its limits.

**Cause.** A successor was a new batch in the old submitter's name.

**Fix.** It is its old batch with named fields replaced. It follows that batch in every order, and `last` never stands for it. Its key shows what it is, even after a recovery.

**Cost.** None.

**Test.** `test_a_successor_has_its_old_batchs_place_also_after_a_recovery` in `tests/broker/restore/test_successors.py`.
