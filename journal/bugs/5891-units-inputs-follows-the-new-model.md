# 5891: Numbers under `units = "inputs"` changed their unit with the model

**Found** by a tester of the fixes of 5607, 5625 and 5626.

**How it showed.** A base's table fed 5 kW. A variant that only named a model in W ran on 5 W. So did a sheet's column for a constant, under `--set`.

**Cause.** Columns were not among the inherited keys, and [5625](5625-swept-numbers-still-change-their-unit.md) wrongly held that constants must state their units.

**Fix.** Such a column is held to the unit of each signal that it feeds or is compared with, and a swept constant to that of each parameter that follows it. Giving the table's `file` or `units` again releases it.

**Cost.** Those refusals.

**Test.** `test_numbers_in_their_inputs_unit_stay_with_it`, `test_a_variant_may_name_a_model_with_its_own_tables`.
