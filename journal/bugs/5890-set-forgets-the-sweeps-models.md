# 5890: A `--set` of a sweep's key forgot the models that the sweep had named

**Found** by a tester of the fixes of 5607, 5625 and 5626.

**How it showed.** A vehicle's model is in W, and its sweep names models in kW, with `gain = 2`. With `--set` of a swept model in W, it ran on 2 W. With `--set` of the sample's count, or of another sheet of models in kW, it was refused. The fix of 5625 had added some of those refusals.

**Cause.** If the sweep differed at all, its numbers were taken to be for the vehicle's model, which no case had run.

**Fix.** One rule: a layer's numbers are for the models that its cases run (`read/layer_models.py`). A case is compared with those of the writer's cases that are most like it, so a sheet may give each model its own numbers. A new model must suit them all.

**Cost.** If `--set` changes a sweep, its earlier sheet is read too. If that cannot be read, it counts as naming no model.

**Test.** `test_a_number_is_for_the_models_that_its_sweep_named`, `test_a_case_is_compared_with_those_that_are_most_like_it`.
