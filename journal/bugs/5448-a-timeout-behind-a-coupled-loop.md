# 5448: A timeout trips in both copies behind a coupled loop (open)

**Found** by a tester of the last fixes.

**How it shows.** With no fault, an open model with a timeout of 1.5 s reads a coupled loop, and waits about 2 s for each span. 7 of 13 runs finished with the timeout tripped from row 8,194 on, and no note. The others replayed from step 0, and one failed.

**Cause.** That of 5447. The replacement copy is placed just as the next span arrives.

**Fix.** None yet. See 5447.

**Test.** `test_a_copy_that_is_held_there_has_shared_the_wait`, which is expected to fail. It shows the cause, and not a whole run.
