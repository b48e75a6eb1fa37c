# 5448: A timeout trips in both copies behind a coupled loop (fixed)

**Found** by a tester of the last fixes.

**How it shows.** With no fault, an open model with a timeout of 1.5 s reads a coupled loop, and waits about 2 s for each span. 7 of 13 runs finished with the timeout tripped from row 8,194 on, and no note. The others replayed from step 0, and one failed.

**Cause.** That of 5447. The replacement copy is placed just as the next span arrives.

**Fix.** That of 5447 was not enough. From the third span on, the gaps passed for [the run's own pace](4400-both-copies-waited-before-the-same-step.md), so a timeout that only a later, slower span tripped got 199 wrong rows saved. In a coupled run, no gap is now its own pace.
So a model that notices the wait has its rows taken back, or fails its run before the first wrong row.

**Cost.** While spans take over a second, an open unit's second copy keeps replaying from step 0: for a quarter of the time at most, and once after the last step. In the test's ten spans, its unit started about twice as often. Contained units pay nothing.

**Test.** `test_nor_if_it_waits_for_each_span_of_a_coupled_loop`.
