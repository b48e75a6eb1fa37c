# 2720: A difference after the run's stop failed the run

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md), which caused it. It was in no release.

**How it showed.** A stop ends the run at step 1,500, and from step 1,511 a model does not repeat itself. Three runs of three failed, each with another last row. With a pure producer they finished, with a false note.

**Cause.** Second copies now take released rows, which may lie past a stop that has not been seen yet. The verdict against a model ended the run at once.

**Fix.** Such a verdict on an unsaved row is a failure at that step, as a model's error is: the rows before it are saved, and a stop among them wins. A new master takes it from the saved differences. Status has no note on a difference after the end.

**Cost.** None. The replay that gave the verdict is still listed as a recovery.

**Test.** `test_a_model_that_differs_in_an_unsaved_row_fails_at_that_step_unless_a_stop_comes_first`.
