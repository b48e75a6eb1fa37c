# 5369: An opening after another unit's failure changed rows (fixed)

**Found** by the tester of the fixes to clocks. 0.7.0 has it too.

**How it showed.** A run failed at step 300. An upstream unit had run ahead, and turned open at step 320. 179 of the rows that the run kept were on the host's clock, and wrong.

**Cause.** An opening was deferred only if the plan had a stop, or the failure was known already.

**A fix that was undone** deferred every opening, but held rows back for only 10 s. Runs that had finished then failed ([5582](5582-an-opening-beside-a-slow-unit.md)), and others took three times as long ([5583](5583-openings-took-turns.md)).
Its first version also took back drafts. A slow run with one seat then lost all its work at each opening, which seed 7000004 of `sim.system` showed.

**Fix.** Every opening [waits until the run has reached it](../when-an-opening-counts.md). That page has the cost.

**Tests.** `test_an_opening_after_another_units_failure_changes_no_row`, `test_turning_open_after_a_failure_does_not_count` and `test_only_the_order_of_steps_decides_the_clock`.
