# 4900: slow runs kept places that were sized for fast ones

**Found** by the timing of [ten nights on 128 cores](../where-the-time-goes.md#every-row-of-the-target). Hosts let in 660 of 4,000 exact runs.

**Cause.** A host grants places while their cores add up to less than its own. A place is sized for 100 steps a second, and a vehicle's 28 take about 0.11 cores.
In lockstep at 20 to 80 ms it takes 13 steps a second at best. Only a copy that had been idle for 10 s gave any of its place back.

**Fix.** Copies that have stepped for 10 s count together as 1.5 times the CPU that the host measures, but at least an eighth of their places, and never more than those.
A copy in a long call counts whole, as its CPU is not yet measured, and so do all while work waits 10 ms for a core. Memory, seats, disks and the rule of enough copies bind as before.

**Cost.** If such runs later speed up, the host is overcommitted until some end. That costs time only.

**Test.** `test_slow_runs_leave_the_rest_of_their_places_to_others_if_cpu_is_free`.
