# 5981: A case that replaced a number still counted as a model that it was written for

**Found** by a tester of the fix of [5890](5890-set-forgets-the-sweeps-models.md), which caused it.

**How it showed.** A vehicle in kW has `gain = 5`, and one case of its sheet has a model in W with its own gain. With `--set` of another sheet, a model in W ran on 5 W, and one in kW was refused.

**Cause.** Only each case's models were kept, and not which keys it sets.

**Fix.** A key is for the models of the cases that use it. If none does, it is for the vehicle's own.

**An older hole beside it.** Under `units = "inputs"`, a column went from kW to W if a variant wired it to an input of another name. The fix of [5891](5891-units-inputs-follows-the-new-model.md) remembered pairs of column and input. Now a column is held to what it met first.

**Cost.** Those refusals.

**Test.** `test_a_case_with_its_own_number_vouches_for_no_other`, `test_nor_does_a_grid_with_its_own_numbers`, `test_a_column_keeps_its_unit_when_it_is_wired_to_another_input`.
