# 5900: Cancelling a run short of an opening saved rows in doubt (fixed)

**Found** by a tester of [the rule for openings](../when-an-opening-counts.md), which caused it. No release has it.

**How it showed.** A unit whose rows follow its clock was to turn open at step 600. The run was cancelled near step 300, and 194 of its rows differed from those of the same scenario left to finish.

**Cause.** A cancellation counted like a stop, and released the held rows. But a stop is part of the scenario, and a partial result must have the whole run's bits.

**Fix.** A run that is cancelled while its rows are held saves none of them.

**Test.** `test_a_run_that_is_cancelled_short_of_an_opening_saves_no_row_in_doubt`.
