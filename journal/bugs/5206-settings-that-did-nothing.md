# 5206: Settings were accepted, and did nothing

**Found** by a tester of scenarios and results.

**How it showed.** `--set` under a sweep, as an inline table, an element, or in another letter case. A constant whose only parameter every case sets. A `solver` that each unit overrides. A sheet's column `solver`, which passed for a label.

**Cause.** The check compared the spelling of `--set` with that of the sweep, and counted any parameter that follows a constant.

**Fix.** `read/reach.py` compares keys after the merge, for sweeps, variants and `--set` alike. Headings that are a scenario's own keys must be declared as labels.

Only a model knows its aliases: see [5219](5219-set-under-a-swept-alias.md).

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number, and the [property test](../layers.md#the-test).
