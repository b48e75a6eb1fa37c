# 5607: A plain parameter for a model that is gone is read in the new model's unit (open)

**Found** by a tester of the fix for [5600](5600-a-plain-parameter-changes-its-unit.md).

**How it shows.** One own FMU replaces another, in W for kW. An inherited `gain = 5` becomes 5 W, with nothing said.

**Cause.** Only a model that is on offer has known units, and an own FMU is on offer only if the batch runs it.

**Fix.** None yet. Refusing would stop nearly every such variant ([5224](5224-another-model-behind-a-factor.md)). For own FMUs, the client could send the old file's units with the scenario. For a supplier's model that is gone, nobody has them.

**Test.** `test_a_parameter_for_a_model_that_is_gone_keeps_its_unit`, which is expected to fail.
