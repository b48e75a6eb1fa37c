# 3164: A wait passed a submission whose failed run was deleted

**How it showed.** Found by a tester of the clients. CI repeated `submit --key K --wait` after a failed run had been deleted. It named 2 runs, showed 1, and exited with 0.

**Cause.** The wait began from the batch's id, which leaves deleted runs out. 2902 covered only later polls.

**Fix.** `watch` holds its first answer against the runs that `submit` named, and the commands give it those.

**Cost.** None.

**Test.** `test_a_wait_does_not_pass_a_submission_whose_failed_run_was_deleted` in `tests/client/api/test_commands_on_nights.py`.

**Other options.** A batch's id still stands for the runs that it has now, as in `report`. Otherwise no wait could pass once an unwanted case had been deleted.
