# 2401: A result whose rows had fallen into doubt said "try again"

**How it showed.** A `Result` was made, and its run then failed for not repeating itself. Reading it raised a bare `ConvoyError`, and trying again could not help. Found by a tester (a model) of the fix of 2014.

**Cause.** Until then, rows that a status had shown could not go.

**Fix.** It raises `Unavailable`, and says to ask for the result again. That costs nothing. Warnings are still those of all saved steps, withheld ones too.

**Test.** `test_a_result_whose_rows_have_gone_says_so`.
