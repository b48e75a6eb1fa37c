# 5585: A run with stops may fail, or crawl, when units turn open (open)

**Found** while fixing [5582](5582-an-opening-beside-a-slow-unit.md) and [5583](5583-openings-took-turns.md). It is what [5368](5368-an-idle-stop-fails-a-run.md) left.

**How it shows.** As those two did, if the scenario has a stop, even one that never fires. A unit whose rows follow its clock fails the run, with rows saved on the lost clock, if the others need over 10 s to reach its opening or a step is saved first. Several openings take turns.

**Cause.** Such a run must defer its openings, as a stop may come first (bug 5056).

**Fix.** None yet. It needs what [5369](5369-an-opening-after-a-failure-changes-rows.md) needs.

**Test.** The cases with a stop of the tests of 5582 and 5583, which are expected to fail.
