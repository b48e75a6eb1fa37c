# 5277: `recover` forgot who had deleted a batch run by run

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** `convoy batches --deleted` named nobody.

**Cause.** Only a deletion of the whole batch was looked for.

**Fix.** The last deletion of a run stands in for it.

**Cost.** None.

**Test.** `test_a_batch_whose_runs_were_deleted_one_by_one_says_by_whom` in `tests/broker/recover/test_nothing_made_up.py`.
