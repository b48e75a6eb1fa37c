# 2562: The dashboard plotted rows that were withheld

**How it showed.** Found by a tester of the answers. A run was plotted while under way, and then failed with its rows from step 2,000 withheld. The plot still showed them. If it had not been plotted before, it showed nothing, not even the confirmed rows.

**Cause.** `/api/series` ended at `saved_step`, not `served_step`, and so gave out what it had cached. An open page fetched again only when there were more rows.

**Fix.** The series ends at `served_step`. An open page fetches again when its run or its baseline has fewer rows; that part has no test of its own. Of the other uses of `saved_step` in the client, the commands and the dashboard, none bounds a read of rows: they show progress, or ask whether the run can be reached.

**Cost.** None.

**Test.** `test_a_plot_ends_at_the_last_row_that_is_served` in `tests/client/api/test_commands_on_nights.py`.
