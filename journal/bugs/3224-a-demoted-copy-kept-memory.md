# 3224: A restored copy kept the memory that a recovery needed

**Who found it.** A tester (a model) of the core.

**How it showed.** After a restore, a run filled two of three hosts. Another run's host died, and that run stalled until the first was cancelled.

**Cause.** A restored copy goes on as the second one once its audit has taken over. The fix of 2725 knew only copies that had been reserved as second ones.

**Fix.** Those give way too.

**Cost.** None.

**Test.** `test_a_restored_copy_that_became_the_second_gives_way_too`.
