# 5242: Another signal changes a limit's unit

**Found** by a tester of a scenario's layers.

**How it showed.** `--set` gave a check an output in kW, and 2 kW passed a plain limit written for W. A factor outlived its removed source, and a sound change of both model and source was refused.

**Cause.** A check's former output is never looked up, and a factor's only in today's model.

**Fix.** That of [5224](5224-another-model-behind-a-factor.md). A plain limit must also be given again if its rule changes between a signal and an expression, which counts in SI units.

**Tests.** `test_layer_refusals.py` and `test_inherited_in_doubt.py` in `tests/scenario/read`, by this number.
