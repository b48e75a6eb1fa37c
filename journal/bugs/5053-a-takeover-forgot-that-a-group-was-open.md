# 5053: A takeover forgot that a group had turned open (fixed)

**How it showed.** After a broker's death, runs finished whose model drew a seed from its host's clock. Found by a tester of rows.

**Cause.** Only the master's memory had the verdict, so the next one let both copies take a step in the same second.

**Fix.** It is saved with the places.

**Cost.** None.

**Test.** `test_a_new_master_keeps_apart_the_copies_of_a_group_that_has_turned_open`.
