# 5330: A faulty host that probes first passes for a platform (fixed)

**Found** by a tester of the core.

**How it shows.** One of three hosts errs in every step, and is the first to find a new FMU. With all three up, four runs of four finished on it with 1,001 for 1,000, and no note.

**Cause.** A probe's rows are part of its platform, and `broker/directory/catalogue.py` keeps the first version current while any host offers it. No other host has that platform, so both copies go to the faulty one.

**Fix.** Among hosts whose platforms differ only in their probes' rows, new runs go to the rows that most have given. Bug 5581 is what that leaves.

**Cost.** Where sound hosts differ in a way that only a probe sees, new runs move to the other kind once it is the larger.

**Test.** `test_so_is_one_that_probes_first_and_errs_there`.
