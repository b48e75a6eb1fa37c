# 466. The chaos could leave itself no finished run, and call that a broken promise

**How it showed.** `test_a_supplier_that_is_cut_off_stalls_its_runs` failed once on two cores, with "no run finished". Found by the project's own tests.

**Cause.** The record shows that the stalled run did resume and finish. The chaos's customers then deleted its batch, and had cancelled both others.
The checker rightly accepts no record without a finished run in the end. So any short chaos could raise a false alarm.

**Fix.** If every run that is left in the end was cancelled, the customers submit one more and wait for it. The rule is unchanged, and so are the requests during the faults.

**Cost.** One more run, in such a chaos only.

**Not chosen.** Counting finished runs that were deleted: the customers may as well cancel every one. Sparing a batch: that would take cancels and deletions out of every chaos.

**Test.** `test_customers_whose_runs_are_all_cancelled_or_deleted_raise_no_false_alarm` in `tests/promises/test_chaos.py`.
