# 2037: After a takeover, warnings are counted for steps that were never saved

**Who found it.** A review of 7361b0ec with directed tests, in 6 of 8 tries.

**How it showed.** A unit warned in every step. A broker was paused, and the run was cancelled. Its status and manifest then had more steps with a warning than saved steps, for good.

**Cause.** The totals and their rows are two records, and a takeover can keep the first alone. We knew that, and had made sure only that the final count was right.

**Fix.** The record also holds the totals without its rows. Every reader takes those while the rows are not saved, and the next master replaces such a record before it writes any row.
Putting the totals in the record of rows would need no rule, but changes a format that clients, the judge and the archive all read.

**Cost.** That record is twice as long. One that 7361b0ec left ahead of its rows is read as before, until the rows catch up.

**Test.** `test_a_takeover_between_a_count_and_its_rows_counts_just_the_saved_steps`.
