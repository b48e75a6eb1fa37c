# 2727: The deciding replay drew the second copy's seed

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md).

**How it showed.** A model's seed from the clock showed in step 3. The third replay agreed with the second copy, thousands of rows were saved, and only a fourth copy failed the run. Its status said both.

**Cause.** The replay began within the second in which that copy had.

**Fix.** It begins 1.05 s after the difference.

**Cost.** That second, for each difference in an unsaved row.

**Test.** `test_the_deciding_replay_does_not_draw_the_second_copys_seed`.
