# 5172: A slow state stops short of a very stiff limit (open)

**Found** by the tester of the solver's fixes. 0.7.0 does the same.

**How it shows.** A tank with `x' = 1e-4 - 1e9 * max(x - 1, 0)` stops 2e-7 below its rim, and shows no overflow for 50 s. With 1e7, the overflow is 1.8 s late.

**Cause.** By reading: within a nudge of the limit, the nudge crosses the kink, so the Jacobian is stiff where the model is not. `is_held` sees that, but `aim` only turns the nudge into the limit again.

**Fix.** None yet. Two were tried, on 36 tanks. Turning a held state's nudge away from the kink left 9 of them dry, and shortening it 64-fold 6, against 15 before. Both made a level that rests on a stiff limit too costly for its test.
A nudge that reaches only a little over the kink slows its state without holding it, and nothing sees that.

**Test.** `test_a_tank_that_fills_slowly_overflows`, which is expected to fail.
