# 5606: A sweep's numbers and a resolution change their unit with the model

**Found** by a tester of the fix for [5600](5600-a-plain-parameter-changes-its-unit.md).

**How it showed.** A file swept `p.gain = [1, 2]` for a model in kW. With `--set` of a model in W, it ran on 1 W and 2 W. An inherited `resolution` changed its unit likewise.

**Cause.** Neither was among the inherited keys that are held to their units.

**Fix.** Both are now, a resolution also in `[resolutions]` and `[tuning]`. A sweep's values count as given again if `--set` gives that axis, or another sheet or grid.

**Cost.** Those refusals.

**Tests.** `tests/scenario/read/test_inherited_in_doubt.py`, by this number.
