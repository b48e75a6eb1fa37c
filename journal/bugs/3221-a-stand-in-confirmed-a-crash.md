# 3221: A stand-in confirmed a crash that it shared

**Who found it.** A tester (a model) of the core.

**How it showed.** A model missed its licence server in step 2,000, and called `exit` in step 3,900, when the server was long back. Its early second copy did the same, and the run failed. 7361b0ec finished it.

**Cause.** The fix of [2940](2940-a-stand-in-confirmed-an-error-that-it-shared.md) covered only errors, and not crashes or hangs.

**Fix.** One rule for all: unless its group is pure, a copy that existed when another first failed in a step is no witness for that step. Dropping the second copy at every crash, as 2940 does at errors, would have made each passing crash cost a replay.

**Cost.** A true crash or hang takes a replay from step 0 to confirm.

**Test.** `test_copies_that_met_one_outage_do_not_confirm_each_other`.
