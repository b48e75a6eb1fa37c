# 5260: `recover` forgot the `keep` of a batch that was not yet archived

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** A batch was kept after the last backup, while it was under way. After the recovery the retention deleted it.

**Cause.** The archive's marks were applied only to batches that the archive had.

**Fix.** Every mark counts, whichever source has the batch. A marked batch that no source has is reported as lost.

**Cost.** None. The tester's script looks for the mark under its name in 0.7.0, so it was rerun with the present name.

**Test.** `test_the_keep_of_a_batch_that_is_not_archived_holds` in `tests/broker/recover/test_nothing_made_up.py`, and `keep_under_way` in the random histories.
