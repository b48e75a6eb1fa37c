# 4000: A unit that turned open took its neighbours' clock (fixed)

**How it showed.** A unit whose rows follow the run's clock failed its run when another in its group turned out open. It was a known issue of 0.7.0.

**Cause.** The verdict was for the whole group.

**Fix.** It is for the units of one build. See [the rule](../a-units-clock-is-recorded.md).

**Cost.** A group starts again once for each build that turns open.

**Test.** `test_also_beside_one_that_turns_out_open_only_in_the_run`.
