# 5444: A coupled reference hid a model's crash (fixed)

**Found** by the tester of the fixes to bands.

**How it showed.** A contained model that imports `fopen` aborted at step 331. `convoy reference` said that it needs a process to itself, and named neither the crash nor its step. A fleet names both.

**Cause.** `reference/in_runners.py` took any death of a runner for an open model, and began again without one, which is refused.

**Fix.** For a coupled unit that could not do without its runner, the runner's death is the error.

**Cost.** None: beginning again could only be refused.

**Test.** `test_the_reference_names_the_step_of_a_crash`.
