# 497: A table's row of sums ran as a sample

**How it showed.** Under `phase,time,speed`, a last row `Total,30,35` became a sample at 30 s. A run that outlasted the real rows ramped to the
sum of all speeds, where it should have been refused or held. Found by reading generated variants of a table.

**Cause.** The word stood in a column that is not read, and a sum of times is later than all of them.

**Fix.** A last row with a cell such as `Total` or `Summe` is refused, unless an earlier row has that word in the same column.

**Cost.** Such a row must be removed, also where the run ends before it.

**Test.** In `tests/scenario/read/tables/test_margins.py`, by this bug's number.
