# 5581: A faulty probe with no majority against it (fixed)

**Found** during the fix of 5330, which left it.

**How it showed.** One of two hosts errs in every step, and is the first to probe a new FMU. Runs finished with its rows. So did one that was submitted before two sound hosts had probed.

**Cause.** Its rows passed for a platform, so no other host counted as a voter.

**Fix and cost.** See [disputed probes](../disputed-probes.md).

**Tests.** In `tests/broker/test_faulty_hosts.py`: `test_one_that_errs_in_its_probe_finishes_no_run_beside_one_sound_host`, and those after it that name a probe.
