# 2880: The test of a withdrawn path had a race (fixed)

**How it showed.** On crowded cores, `test_a_run_stalls_while_a_shared_path_that_it_needs_is_withdrawn` once failed with "still running at step 199". Found while fixing 2802.

**Cause.** Its model stayed in one step for good while it had its path. After the undo, the test waited for a further row, which came only if the run had not yet reached that step.

**Fix.** The test lets the model go on after the stall, and now requires the run to finish.
