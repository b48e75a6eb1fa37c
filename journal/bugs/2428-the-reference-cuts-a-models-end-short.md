# 2428: `convoy reference` loses what a model logs as it ends (fixed)

**How it shows.** On crowded cores, the closing lines of a public FMU's log were [lost in half of all tries](../figures/public-fmus.md). A model that is slow in `Terminate` always loses them. Found by a review of the documents of 7361b0ec (K53).

**Cause.** `Result` stops reading at the last wanted row, and `process._attempt` then kills the child, which races with `Terminate`. By the code, a report that a model writes then is cut short too. The rows are whole. The public FMU was not tried again.

**Fix.** The last block waits for the child's end, for at most the hang timeout. With `--to`, models that have steps left are still just killed.

**Cost.** Each scenario takes as much longer as its models take to end. One that blocks there costs the hang timeout, and keeps its rows.

**Tests.** `test_the_reference_shows_what_a_model_logs_as_it_ends` and `test_a_model_that_never_ends_keeps_its_rows_in_the_reference`.
