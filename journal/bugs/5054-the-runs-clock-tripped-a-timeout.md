# 5054: The run's clock tripped a model's timeout (fixed)

**How it showed.** A watchdog of 0.9 s tripped at each step of 1 s, in both copies: 20.1 for 77.0. Found by a tester of rows.

**Cause.** The probe saw other outputs in a runner, and excused that for any model that may read a clock.

**Fix.** Such a model is not offered until its policy has `images = false` or `clock = "run"`. A mere seed from the time needs neither: the probe tells it by one more life outside, a second later. Bug 5059 is what is left.

**Cost.** Its probe takes up to a second and two lives more. At the upgrade, its runs stall until its owner has chosen.

**Test.** `test_it_is_refused_until_its_owner_chooses`.
