# 5444: A coupled reference hides a model's crash (open)

**Found** by the tester of the fixes to bands.

**How it shows.** A contained model that imports `fopen` aborts at step 331. `convoy reference` says that it needs a process to itself, and names neither the crash nor its step. A fleet names both.

**Cause.** `reference/in_runners.py` takes any death of a runner for an open model, and begins again without one, which is refused.

**Fix.** None yet. It could ask how the runner ended.

**Test.** `test_the_reference_names_the_step_of_a_crash`, which is expected to fail.
