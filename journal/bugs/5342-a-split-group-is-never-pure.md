# 5342: Pure units in one loop replay from step 0 (open)

**Found** by a tester of the core.

**How it shows.** Two pure units of one supplier need a process each, and are in a loop. After a pause at step 6,645, both replay from step 0. In a chain they go on from their images.

**Cause.** `SplitGroup.purity_problem` is a constant.

**Fix.** None yet. It should follow its parts.

**Test.** `test_their_group_is_pure`, which is expected to fail.
