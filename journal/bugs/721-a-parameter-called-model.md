# 721. Reports hid a parameter whose name ends in `model`

**How it showed.** If only some cases set `pack.cell.model`, reports had no column for it, so those runs seemed to have the same settings. Suspected by a tester (a model) who read the code, and shown on a fleet by another.

**Cause.** Every name that ends in `.model` or `.version` was taken for a unit's own, which counts as varied only among the runs that have it.

**Fix.** Only `UNIT.model` and `UNIT.version` are. A unit's name has no dot.

**Cost.** None.

**Test.** `test_a_parameter_called_model_varies_like_any_other` in `tests/scenario/resolve/test_settings.py`.
