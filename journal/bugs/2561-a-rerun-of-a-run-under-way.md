# 2561: The rerun of a run under way finished with other bits

**How it showed.** Found by a tester of the answers. A run was repeated at step 185 of 1,000, and then a host's file changed that matters from step 900. The rerun finished with no note, and `compare` said `different`.

**Cause.** The client notes the original's state and last step at submission, and the broker compares only so far. For a queued original that was no row at all.

**Fix.** `rerun` waits for its originals to end before it submits. The command says so, and `--timeout` limits that wait too.

**Cost.** `rerun` of an unended run no longer returns at once, and that of a paused one waits until it is resumed or cancelled. `--current-models` and `--failed` never wait. No message or format changes.

**Test.** `test_a_rerun_is_compared_with_all_rows_of_a_run_that_was_still_under_way` in `tests/broker/runs/test_reruns_fleet.py`.

**Other options.** A refusal is simpler, but breaks programs that submit and repeat at once, as two of our own tests do. The broker could hold the rerun at its last row until the original ends, but then one admitted run waits for another that may not be admitted yet, and we could not show that this never deadlocks.
