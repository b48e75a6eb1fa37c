# 5346: Cheap units lose their loop's lag (open)

**Found** by a tester of the core.

**How it shows.** A loop of five units with their own steps takes 0.5 steps a round trip. If each step costs a little more, it takes 3.6.

**Cause.** `_divided` in `grouping.py` puts a supplier's cheap units into one group, even if they are not wired to each other. The group then waits for all their inputs in each step.

**Fix.** None yet. Such units should stay apart if that keeps a lag.

**Test.** `test_so_does_one_of_cheap_units[1e-07]`, which is expected to fail.
