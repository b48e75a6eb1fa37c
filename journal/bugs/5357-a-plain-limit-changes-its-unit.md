# 5357: A plain limit changed its unit

**Found** by a tester of a scenario's layers.

**How it showed.** 200 kW passed `max = 100` once a variant gave the figure `unit = "MW"`. In a sweep of models, 258 K passed `min = 0`, which meant degC.

**Cause.** Only the units of tables and constants were followed.

**Fix.** A layer that changes a figure's unit must give its plain limits again. A batch in which one plain limit meets an output in two units is refused, unless it is a 0 that both share.

A variant that is submitted alone is held to its base's model, as in [5224](5224-another-model-behind-a-factor.md).

**Cost.** Unrelated files with the same rule in two units must state them, or use two batches.

**Tests.** `test_layer_refusals.py` and `test_inherited_in_doubt.py` in `tests/scenario/read`, by this number.
