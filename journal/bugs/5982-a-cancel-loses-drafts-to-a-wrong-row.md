# 5982: A cancelled run with one seat loses its rows to one wrong row (open)

**Found** by a tester of the fix of [4223](4223-cancel-dropped-drafts.md).

**How it shows.** The working host erred in step 150, and the run was cancelled after step 300. It ended with `saved_step` 0. No wrong row is served.

**Likely cause.** `Run._take_back` voids all drafts. The rebuilt run is cancelled and has none to confirm, so it ends at once.

**A way out.** Record the step of the cancellation, and have the rebuilt run compute up to it.

**Test.** `test_a_cancelled_run_keeps_the_rows_before_a_wrong_one`, expected to fail.
