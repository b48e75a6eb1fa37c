# 5361: `factor = 1` does not settle a batch's two units (open)

**Found** by the tester of the fixes to scenarios. 0.7.0 is right: the fix of 5216 caused it.

**How it shows.** Two scenarios feed one input, which has no unit, in °C and in m/s. Each has the `factor = 1` that the refusal advises, and the batch is still refused.

**Cause.** `require_passed_alike` refuses equal factors for different units, even if they were written apart.

**Fix.** None yet. Only an inherited factor should be in doubt.

**Test.** `test_a_factor_of_1_lets_a_batch_feed_an_input_in_two_units`, which is expected to fail.
