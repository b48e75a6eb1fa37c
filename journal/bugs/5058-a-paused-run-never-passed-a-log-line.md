# 5058: A paused run never passed its model's first log line (fixed)

**How it showed.** In 0.7.0, a model that was pure until it wrote a file, late in a resumed run, was rebuilt for ever. Found by a tester of rows.

**Cause.** Each restored working copy was dropped at that step, and another restored one took its place or overtook the replay.

**Fix.** No restored copy leads until a copy from step 0 has taken that step. The new step path had already barred them until the replay caught up, with which the tester's case passed.

**Cost.** None.

**Test.** `test_no_fault_or_policy_takes_the_runs_clock_away`, with `logs` and `sorts`.
