# 438. A model that once crashed late, and then always crashes at once, stalls its run (open)

**How it shows.** A thread of the model aborts soon after initialisation begins. Once it is late, so a few rows are saved. Every later copy dies before its replay begins, and the run is
`stalled`, with "was lost 16 times with no progress", where it should fail. Found by a tester (a model) of the promises, with the script of [97](097-workers-restarted-for-ever.md) on crowded cores.

**Cause.** A worker that dies between calls at step 0, in a group that has got further, counts as its host's trouble.

**Open.** No fix was tried. Counting those crashes is what failed a sound run in 97's first fix. They could count once a copy has crashed between calls at a new step.

**Test.** `test_a_model_whose_thread_aborts_fails_its_run_though_that_came_late_once` in `tests/master/test_hopeless_starts_fleet.py` is expected to fail.
