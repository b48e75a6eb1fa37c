# 5912: A timeout was not looked for beside a `CPUtime` output (fixed)

Found by a tester of the fixes of 4025, 661, 5059 and 5332.

**How it showed.** A model with a watchdog and an output of its CPU time was offered, and finished with 1 for 1,000.

**Cause.** A model that repeats itself only in a runner skipped the leaping clock.

**Fix.** It gets the leaps too. An output counts if they change it, though it repeats itself outside a runner.

**Cost.** Four more short lives and up to a second, in the probe of such a model.

**Test.** `test_it_names_the_outputs_that_follow_the_clock`.
