# 5592: An outvoted host becomes current while sound ones restart (fixed)

**Found** by a tester of the fix of 5330.

**How it shows.** Two sound hosts have outvoted one that errs in its probe. One of them is down, and the other restarts. All later runs finish with the faulty host's rows, and no note.

**Cause.** Only connected hosts vote. The faulty one became current while it was alone, and the current version wins a tie.

**Fix.** The catalogue remembers which platform last had a majority, and that one wins a tie. Bug 5593 is what that leaves.

**Not taken.** Barring an outvoted host while it is alone. A sound host of a new kind would then serve nothing once the old ones were retired. So a run that is submitted while it is alone still goes to it, as in 5331.

**Cost.** None known: the current version is still one that a connected host offers.

**Tests.** `test_one_that_was_outvoted_yields_to_the_first_that_returns`, `test_a_sound_one_that_was_outvoted_serves_once_the_others_are_gone`.
