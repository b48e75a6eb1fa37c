# 5605: A later case of a sweep keeps a number in another unit

**Found** by a tester of the fix for [5600](5600-a-plain-parameter-changes-its-unit.md).

**How it showed.** The base had `gain = 5` for a model in kW, and a variant named one in W. Its sheet's first row set `gain`, and the second left the cell empty. That run finished on 5 W.

**Cause.** A broker resolves the first case, and patches its numbers for the rest. Only resolving compared the units.

**Fix.** The first case notes the inherited parameters whose unit has changed, and each patched case is checked against those.

**Cost.** None, unless a unit has changed.

**Test.** `test_a_later_case_keeps_no_number_in_another_unit`.
