# 5370: Another unit of the same model changes a unit's clock (fixed)

**Found** by the tester of the fixes to clocks. 0.7.0 has it too.

**How it shows.** One of two units of a model turns open. The other's last row is 3 if they are apart, and 0 if they share a loop or run in `convoy reference`.

**Cause.** `Slot.note_open` opens the build's units in that group, and `reference/in_runners.py` those in the whole scenario.

**Fix.** Both open only the unit. An opening no longer counts as a loss, or many in a row would make the group back off.

**Not taken.** Opening the build in the whole run. It needs fewer replays, but a neighbour would still change a sound unit's clock.

**Cost.** A group replays once for each of its units that may read a clock and turns open. Eight in one loop, all opening at step 50 of 600, took 16.5 s for 6.9 s (one try, on three busy cores). `images = false` spares that.

**Test.** `test_another_unit_of_the_same_model_has_the_references_rows`.
