# 2427: One run's early copy holds the licence that another run needs (open)

**How it shows.** With `exact_state` and no `seats`, a toy that draws a licence in its fifth step failed its run while another run had an early copy. Without `exact_state` it finished. Found by a review of the documents of 7361b0ec (K51).

**Cause.** Only a run's own early copies end before its error is believed ([242](242-an-early-copy-took-a-licence.md)). A licence that is refused after `Instantiate` looks like any other error, whoever holds it.

**Tried.** Both were built on one broker, passed the test below, and were taken out. Each treats every real error so too, and a sweep has many.

| Before an error is believed | What a real error then did |
| --- | --- |
| All runs' early copies at that supplier end. | Another run lost its comparison before saving. Its host erred once, in step 900. That is otherwise mended, but now the wrong row and 600 after it were saved, and the run failed. Any customer could do that to all others. |
| The run waits until those copies have ended. | The error was told only once the other run was done, and the run held its places meanwhile. In a busy night there always is such a copy. |

Neither helps if another run's working copy holds the licence. No status of FMI says that a licence is what was lacking, so only the owner can, by setting `seats`.

**Test, expected to fail.** `test_an_early_copy_gives_up_its_licence_for_another_run`, whose other case passes. Both attempts failed `test_a_real_error_is_told_at_once_and_costs_no_other_run_its_check`.
