# 2344: Thousands of moves in a night are not explained

**Open.** Found by a review of 7361b0ec's documents and journal, as K46. [At full size](../figures/at-full-size.md), a night of 400 runs moved units 3,029 times with no fault. Its rows were right.

**Cause.** Not known. Machines whose speed keeps changing are a guess.

**Test.** None. It took many machines, and no one move is known to have been wrong.
