# 1662: A short table's summary can pass for a sample

Closed by [tables that state their times and their end](../stated-times.md). What follows is the earlier, partial fix.

**How it shows.** Under the times 0, 10, 25 and 40, a last row with no label has their sum, 75. It is fed as a sample if its used values are means, or sums of digits that the file hides, as 40 is under three of 13.
That matters only to a run that outlasts the true rows. Release 0.5.0 does the same. Found by a tester (a model) of the fix of 804.

**Fix.** A last row whose time is the sum of those above is in doubt, whatever its values, unless it only holds each value or continues its straight line. The table carries the doubt,
and only a run that gets something from that row is refused, with both ranges to choose from. So 0, 10, 20, 30, 60 now needs a `range` in a run of over 30 s.

Four rows are the one exception: every even table from zero (0, 10, 20, 30) and every symmetric trapezoid (0, 5, 55, 60) ends in the sum of its times. There a used value must also lie within 5% of the sum or the mean above it.
Or it must be one of the three above it, as their least, greatest and median are, in a table that is neither even nor a trapezoid.
A summary under an even table or a trapezoid has the very bytes of the commonest test inputs, so no reader can tell them apart, and doubting it would refuse them all. It is read as a sample.
Of 600 random tables of 2 to 8 rows with round numbers, 6 were doubted by chance, before that last rule.

Rejected: a tolerance from the digits shown. For whole numbers it takes the pulse 0, 1, 1, 0 for a mean.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py` and `test_lookalikes.py`, by this bug's number.
`test_a_row_with_the_sum_of_three_even_times_and_a_maximum_is_not_fed` shows what remains, and is expected to fail.
