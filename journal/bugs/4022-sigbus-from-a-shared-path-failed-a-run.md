# 4022: SIGBUS from a full shared path failed a run (fixed)

**How it showed.** A model mapped a file on a full shared disk, and was said to crash.

**Cause.** After a SIGBUS the agent looked only at the instance's own folder.

**Fix.** It looks at the shared paths too, and no instance starts while one is full.

**Test.** `test_nor_does_one_that_ends_the_model_by_sigbus`.
