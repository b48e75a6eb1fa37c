# 2323: `units = "inputs"` was still believed against `K`, `deg C` and `℃`

**How it showed.** 300 under `Temperatures [K]` ran as 300 °C. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2160 ignored single letters, and cut units at spaces.

**Fix.** Whatever stands in brackets, in a column of units, or after `in` at a phrase's end is tried whole. Such a sheet needs one more line.
A unit in the midst of prose, or in a name such as `speedKmh`, can still go unseen. The scenario's own statement then holds.

**Test.** More cases of `test_inputs_is_not_believed_against_a_name_or_a_title`.
