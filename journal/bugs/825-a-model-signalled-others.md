# 825: a model's signal reached processes that it had not started

**Fixed in 0.6.0,** from Linux 6.12, by Landlock. A model that tidied up with `pkill solver` could end other runs' solvers. For older kernels, see [741](741-locks-and-process-names.md).

**Test.** `test_a_model_that_tidies_up_as_pkill_does_ends_no_solver_but_its_own` in `tests/host/sandbox/test_child_programs.py`.
