# 5361: `factor = 1` did not settle a batch

**Found** by a tester of a scenario's layers.

**How it showed.** Two files fed a generic input in degC and in m/s, each with `factor = 1`. Their batch was refused.

**Cause.** The check of [5216](5216-one-input-in-two-units.md) took equal factors for one.

**Fix.** For an input with no unit, `factor = 1` says that it takes any.

**Cost.** A sweep of models behind such a factor is taken at its word too.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
