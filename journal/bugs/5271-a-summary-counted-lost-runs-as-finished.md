# 5271: After `give-up`, a summary counted lost runs as finished

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** `convoy status` said "540 finished" where 28 had failed, and `--wait` exited with 0.

**Cause.** A large batch's stages repeat each log's end, and `LogsLost` left them.

**Fix.** That entry opens the runs again and restarts the batch's retention. The directory takes no later word that such a run has finished.

**Cost.** None. The directory is replayed at each start, so earlier summaries are put right too.

**Test.** `test_a_summary_does_not_count_a_lost_run_as_finished` in `tests/broker/restore/test_successors.py`.
