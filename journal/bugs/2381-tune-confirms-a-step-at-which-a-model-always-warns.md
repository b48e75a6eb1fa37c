# 2381: Tune confirms a step at which a model always warns

**Found by** a tester of `tune`.

**How it showed.** `tune` once exited with 0, in silence, for a longer step at which the model answered Warning every time.

**Cause.** Warnings were not compared. [2023](2023-tune-confirms-a-moved-figure.md) compares which units warn, which misses one that also warns untuned, if only once.

**Fix.** The share of the run for which such a unit warns may grow only by the tolerance. It goes by time, as a longer step lowers the count by itself.

**Cost.** Some tunings that were confirmed are refused.

**Test.** `test_a_longer_step_at_which_a_model_always_warns_is_too_far`.
