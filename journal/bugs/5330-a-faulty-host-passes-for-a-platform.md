# 5330: A faulty host that probes first passes for a platform (open)

**Found** by a tester of the core.

**How it shows.** One of three hosts errs in every step, and is the first to find a new FMU. With all three up, four runs of four finished on it with 1,001 for 1,000, and no note.

**Cause.** A probe's rows are part of its platform, and `broker/directory/catalogue.py` keeps the first version current while any host offers it. No other host has that platform, so both copies go to the faulty one.

**Fix.** None yet. A host whose probe differs from the others' only in its rows should be in dispute with them.

**Test.** `test_so_is_one_that_probes_first_and_errs_there`, which is expected to fail.
