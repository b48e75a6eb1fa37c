# 5821: A what-if on a split group never used its kept state (fixed)

**Found** by a tester of branches.

**How it showed.** Two pure units of one loop need a process each. A branch with an event at the kept step was refused both states, and replayed 19,000 steps: 13.3 s for 1.8 s.

**Cause.** Such a group's state named all its events, where an image names only those up to its step.

**Fix.** It names only those too. A file that names all of them is still taken by its own run.

**Test.** `test_its_image_serves_a_run_with_other_events_only_if_they_come_later`.
