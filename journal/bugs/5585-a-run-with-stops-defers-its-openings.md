# 5585: A run with stops could fail, or crawl, when units turned open (fixed)

**Found** while fixing [5582](5582-an-opening-beside-a-slow-unit.md) and [5583](5583-openings-took-turns.md). It is what [5368](5368-an-idle-stop-fails-a-run.md) left.

**How it showed.** As those two did, if the scenario had a stop, even one that never fired. A unit whose rows follow its clock failed the run, with rows saved on the lost clock, if the others needed over 10 s to reach its opening or a step was saved first. Each opening began all groups again.

**Cause.** Such a run must defer its openings, as a stop may come first (bug 5056). Its rows could wait only in memory.

**Fix.** They [wait as drafts](../when-an-opening-counts.md), for as long as it takes, and only the group that turns open replays. That page has the cost.

**Tests.** The cases with a stop of the tests of 5582 and 5583, and `test_only_the_order_of_steps_decides_the_clock`.
