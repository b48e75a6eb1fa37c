# 5607: A plain parameter for a model that is gone was read in the new model's unit

**Found** by a tester of the fix for [5600](5600-a-plain-parameter-changes-its-unit.md).

**How it showed.** One own FMU replaces another, in W for kW. An inherited `gain = 5` became 5 W, with nothing said.

**Cause.** Only a model that is on offer had known units, and an own FMU is on offer only if the batch runs it. [5224](5224-another-model-behind-a-factor.md) chose to take parameters, events and resolutions then, as refusing would stop nearly every such variant.

**Fix.** The reader takes a replaced own FMU's units from its file's description, so the usual case is known. What is still unknown is refused, for every kind of key. Its base cannot run either, so naming the new model there is the natural remedy.
To host the old file too would have run a model that nobody asked for.

**Cost.** Those refusals. The reader of descriptions moved from `fmi` to `scenario`, as a client may not import `fmi`.

**Tests.** `test_a_replaced_own_fmu_has_the_units_of_its_file`, `test_a_plain_number_for_a_model_that_is_gone_is_given_again`, `test_a_later_case_keeps_no_number_for_a_model_that_is_gone`.
