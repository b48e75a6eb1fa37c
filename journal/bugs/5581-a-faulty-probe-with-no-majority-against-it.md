# 5581: A faulty probe with no majority against it (open)

**Found** during the fix of 5330, which leaves it.

**How it shows.** One of two hosts errs in every step, and is the first to probe a new FMU. Runs finish with its rows. So does one that was submitted before two sound hosts had probed.

**Cause.** Its rows pass for a platform, and a run keeps the one that it has pinned.

**Not taken.** Letting such hosts confirm each other, or refusing the model. Sound hosts can differ just so, if a model picks its code by a CPU feature that no platform names. All their runs would then fail.

**Test.** `test_one_that_errs_in_its_probe_finishes_no_run_beside_one_sound_host`, which is expected to fail.
