# 2245: The sums of a ramp were fed as a sample

**How it showed.** Under a ramp to 200, the row of sums took the input to 1,100. Found by a tester (a model) of the clients, before any release had it.

**Cause.** The fix of 1661 excused a last row that continues a straight line. The sums of a ramp through zero always do.

**Fix.** From five rows on, a value that is the sum of those above is not excused. A true sample of that kind now needs a `range`.

**Test.** In `tests/scenario/read/tables/test_blocks_and_times.py`, by this bug's number.
