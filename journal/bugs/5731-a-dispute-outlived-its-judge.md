# 5731: A run waited for a third host even after that was retired (fixed)

**Found** by new stories in which one of three hosts dies for good, and is retired in the end. 42 of 100 never ended.

**Cause.** A host that has differed twice is barred until a third has judged. Nothing lifted that when there no longer was a third.

**Fix.** `Differences.review` lifts it. The two then settle it alone, and the run fails if each repeats its own rows.

**Not taken.** Giving up on a third host that is only away. A fault would then fail a run. It waits, and says for what.

**Test.** `test_with_one_host_dead_for_good_a_run_ends_or_names_its_dispute_until_that_is_retired`.
