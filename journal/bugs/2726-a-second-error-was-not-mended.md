# 2726: A stage's second difference was saved, and failed the run

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md).

**How it showed.** A host erred, and the run was mended. It erred again 6,000 steps later, and the run failed with those rows saved.

**Cause.** Rows were taken back only once for each stage, so that a model that tosses a coin would not get try after try.

**Fix.** They are taken back again once two copies have agreed on the step that differed before.

**Cost.** None.

**Test.** `test_a_second_error_is_mended_once_the_first_has_been_computed_twice`.
