# 5984: A wrong row of a producer with one seat turns its reader open (open)

**Found** by a tester of [the rule for openings](../when-an-opening-counts.md).

**How it shows.** As [5902](5902-a-wrong-row-turned-its-reader-open.md), under which the known issues list it: the run finished with 179 wrong cells.

**Cause.** Such a producer's second copy comes after the last step, so the opening cannot wait for it.

**Test.** `test_a_wrong_row_turns_no_reader_open` with one seat, expected to fail.
