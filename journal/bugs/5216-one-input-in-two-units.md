# 5216: An input without a unit was fed in two

**Found** by a tester of scenarios and results.

**How it showed.** In one batch, an input got 36 from a cycle in km/h, and 10 from the same cycle in m/s. This was part of limit 2161.

**Cause.** Only a sweep compared its cases' units.

**Fix.** A plan records the unit that reaches each such input with no factor. A batch that feeds one build's input in two is refused, and so is a rerun on current models that changes it.

**What is left.** Nothing can tell whether the one unit is that which the model expects. Plans of 0.7.0 have no such record.

**Cost.** None.

**Test.** `test_an_input_without_a_unit_is_fed_in_one_throughout_a_batch` and `test_it_feeds_an_input_without_a_unit_in_the_originals`.
