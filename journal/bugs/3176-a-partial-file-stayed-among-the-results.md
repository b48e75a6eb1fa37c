# 3176: A failed run's earlier partial file stayed among the results

**How it showed.** A tester of the answers exported a batch with `--partial`, and again without it after one run had failed. That run's few rows stayed under its plain name, unmentioned.

**Cause.** `set_aside` spared any file of the same run.

**Fix.** It spares only a whole one.

**Cost.** A partial file that was fetched on purpose is renamed too, if a later export to that folder cannot write its run. The error says so.

**Test.** `test_a_runs_own_partial_file_is_set_aside` in `tests/client/batches/test_folder.py`.
