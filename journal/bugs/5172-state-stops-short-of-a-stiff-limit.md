# 5172: A slow state stops short of a very stiff limit (open)

**Found** by the tester of the solver's fixes. 0.7.0 does the same.

**How it shows.** A tank with `x' = 3e-4 - 1e9 * max(x - 1, 0)` stops just below its rim, and shows no overflow for over 15 s. With 1e7, the overflow is 0.5 s late.

**Cause.** By reading: within a nudge of the limit, the nudge crosses the kink, so the Jacobian is stiff where the model is not. `is_held` sees that, but `aim` only turns the nudge into the limit again.

**Fix.** None yet. A held state's nudge could be shortened until it stays clear of the kink. Short nudges are noisy, so that needs a comparison on real models.

**Test.** `test_a_tank_that_fills_slowly_overflows`, which is expected to fail.
