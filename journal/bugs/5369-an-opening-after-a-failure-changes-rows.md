# 5369: An opening after another unit's failure changes rows (open)

**Found** by the tester of the fixes to clocks. 0.7.0 has it too.

**How it shows.** A run fails at step 300. An upstream unit has run ahead, and turned open at step 320. 179 of the rows that the run keeps are on the host's clock, and wrong.

**Cause.** `Blame._open` defers an opening only if the plan has a stop, or the failure is known already.

**A fix that was undone** deferred every opening. Runs that had finished then failed ([5582](5582-an-opening-beside-a-slow-unit.md)), and others took three times as long ([5583](5583-openings-took-turns.md)). This bug touches only runs that fail anyway, so it is the lesser one.

Its first version also took back drafts. A slow run with one seat then lost all its work at each opening, which seed 7000004 of `sim.system` showed. Runs with stops still keep their drafts.

**What a fix needs.** Until all groups have reached the opening, rows may go to the log only as drafts, however long that takes. A new master must know that too. If the opening counts, the votes for those rows must go.

**Test.** `test_an_opening_after_another_units_failure_changes_no_row` and the plain chains of `test_turning_open_after_a_failure_does_not_count`, which are expected to fail. `test_turning_open_after_a_known_failure_does_not_count` passes.
