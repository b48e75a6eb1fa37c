# 245: a model that will not overwrite its report cannot be computed twice

**How it showed.** A model made a file under `shared_paths`, and refused to start if that existed. Its run was `stalled` with all rows saved, and said why. Found by a tester (a model) of the rows.

**Cause.** The second copy meets what the first has left. So would any recovery.

**Why it stays.** Nothing tells that from a licence server that is down, which must not fail a run, and finishing unchecked is [bug 20](020-unrepeated-rows-finished.md). The rows can be
read with `--partial`, and the run goes on once the file is removed. The supplier's guide says so.

**Test.** `test_while_it_cannot_be_done_the_run_stalls_with_the_reason_and_may_be_cancelled` in `tests/master/test_repeats.py` shows the stall and its reason.
