# 5370: Another unit of the same model changes a unit's clock (open)

**Found** by the tester of the fixes to clocks. 0.7.0 has it too.

**How it shows.** One of two units of a model turns open. The other's last row is 3 if they are apart, and 0 if they share a loop or run in `convoy reference`.

**Cause.** `Slot.note_open` opens the build's units in that group, and `reference/in_runners.py` those in the whole scenario.

**Fix.** None yet. Both should open only the unit.

**Test.** `test_another_unit_of_the_same_model_has_the_references_rows`, which is expected to fail.
