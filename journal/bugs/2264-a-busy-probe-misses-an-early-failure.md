# 2264: A busy host's probe misses a model's early failure

**Who found it.** A review of 7361b0ec. The fix of bug 728 had replaced the expected failure that showed it.

**How it shows.** A model gives a NaN at step 5 or 19 on its defaults. An idle host's probe reports that, and one that waited 50 ms for a core reports nothing. A run still fails at that step.

**Cause.** A probe takes four steps, and more only within 20 ms by the clock.

**It also made three tests flaky.** A tester (a model) of the changed checks saw `test_a_probe_tells_what_a_model_does` fail in 9 of 12 tries on two crowded cores, as its models misbehave in step 5.

**Fix.** Up to step 20, the budget counts each step at the median cost, so a wait does not use it up. A slow model's probe is as short as before, which the fix that bug 728 took out had not kept. A failure after step 20 can still be missed.

**Test.** `test_a_pause_hides_no_early_failure_from_a_probe` now passes. The flaky tests are unchanged.
