# 5342: Pure units in one loop replayed from step 0

**Found** by a tester of the core.

**How it showed.** Two pure units of one supplier need a process each, and are in a loop. After a pause at step 6,645, both replayed from step 0. In a chain they went on from their images.

**Cause.** `SplitGroup.purity_problem` was a constant.

**Fix.** It follows its units. Each one's image is checked as any pure image is, and the rows that they pass to each other are in the group's.

**Test.** `tests/fmi/runner/test_purity_of_split_groups.py`.
