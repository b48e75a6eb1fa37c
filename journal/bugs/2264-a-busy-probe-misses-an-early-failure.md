# 2264: A busy host's probe misses a model's early failure (open)

**Who found it.** A review of 7361b0ec. The fix of bug 728 had replaced the expected failure that showed it.

**How it shows.** A model gives a NaN at step 5 or 19 on its defaults. An idle host's probe reports that, and one that waited 50 ms for a core reports nothing. A run still fails at that step.

**Cause.** A probe takes four steps, and more only within 20 ms by the clock.

**Open.** Bug 728's file tells of a fix that was taken out. None was tried since.

**Test.** `test_a_pause_hides_no_early_failure_from_a_probe` is back, and is expected to fail.
