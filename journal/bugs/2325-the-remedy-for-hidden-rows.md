# 2325: The remedy for a hidden row also fed the row of sums

**How it showed.** With the `range` that the refusal suggested, a current of 40 climbed to 950. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2161 gave a range's last line a second meaning.

**Fix.** That meaning is gone. Hidden rows must be shown or deleted, which costs an edit of the workbook. The tester's script looks for the old remedy, and can no longer tell.

**Test.** `test_a_hidden_row_is_refused_whatever_the_range`.
