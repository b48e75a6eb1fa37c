# 5983: A cancel before an opening keeps other rows, or none (open)

**Found** by a tester of [the rule for openings](../when-an-opening-counts.md).

**How it shows.** A run with one seat was cancelled before a unit with a timeout had met its opening. Of its 270 rows, 148 differed from those of the run left to finish. If the unit had met it, all drafts were dropped.

**Cause.** The master cannot know of an opening that no copy has met. Dropping the rows in doubt is the fix of [5900](5900-a-cancel-saved-rows-in-doubt.md).

**Test.** `test_a_run_that_is_cancelled_long_before_an_opening_has_the_whole_runs_rows`, expected to fail.
