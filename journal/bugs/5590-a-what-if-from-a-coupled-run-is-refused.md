# 5590: A what-if from a coupled run is refused (fixed)

**Found** by a tester of the fix of 5440, which caused it.

**How it shows.** A branch adds to an input that declares a `min`, after `start_from.at`. It is refused: "coupling.banded differs".

**Cause.** An `add` event at any time made such an input exact from step 0, so the two plans differed from the start.

**Fix.** The input keeps its band. The plan's `moved` has its limits for the steps in which events add to it, and the rounds and the master's check both use them. Plans are compared without `moved`, as their events are compared step by step.

**Not taken.** Making the input exact only during its events. Most events last to the run's end, so the loop would crawl from there on.

**Cost.** A table of 16 bytes a step for each such input, in the spans that have its events. The input is exact in steps in which another of its unit's inputs reads the same signal with a different limit, or in which more than 8 events act on it.

**Tests.** `test_a_late_added_event_changes_nothing_before_it`, `test_a_limit_follows_its_events_step_by_step`.
