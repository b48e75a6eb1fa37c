# 5216: An input without a unit was fed in two

**Found** by a tester of scenarios and results.

**How it showed.** In one batch, an input got 36 from a cycle in km/h, and 10 from the same cycle in m/s. This was part of limit 2161.

**Cause.** Only a sweep compared its cases' units.

**Fix.** A plan records the units at both ends of each such connection, and of each that has a factor. A batch, or a rerun on current models, is refused if the factor stays while the ends' units change [unequally](5235-one-factor-served-two-units.md).

**What is left.** Nothing can tell whether the one unit is that which the model expects. For a variant that is submitted alone, see [5224](5224-another-model-behind-a-factor.md).

**Cost.** None.

**Test.** `test_an_input_without_a_unit_is_fed_in_one_throughout_a_batch`, `test_one_factor_serves_one_pair_of_units` and `test_it_feeds_an_input_without_a_unit_in_the_originals`.
