# 2428: `convoy reference` loses what a model logs as it ends (open)

**How it shows.** On crowded cores, the closing lines of a public FMU's log were [lost in half of all tries](../figures/public-fmus.md). A model that is slow in `Terminate` always loses them. Found by a review of the documents of 7361b0ec (K53).

**Cause.** `Result` stops reading at the last wanted row, and `process._attempt` then kills the child, which races with `Terminate`. By the code, a report that a model writes then is cut short too. The rows are whole. The public FMU was not tried again.

**No fix was tried.** The last block could wait for the child. A model that blocks in `Terminate` would then cost each scenario the hang timeout.

**Test, expected to fail.** `test_the_reference_shows_what_a_model_logs_as_it_ends`.
