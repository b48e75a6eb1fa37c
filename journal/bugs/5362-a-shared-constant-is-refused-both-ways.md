# 5362: A shared constant is refused with and without its unit (open)

**Found** by the tester of the fixes to scenarios. 0.7.0 is right: the fix of 5212 caused it.

**How it shows.** One constant feeds two parameters, of which only one declares a unit. Each refusal advises the other form.

**Cause.** `mentions.check_followers` demands a unit, and `parameters.scalar` forbids one.

**Fix.** None yet. A parameter with no unit should take the constant's number, as an input does.

**Test.** `test_a_constant_can_feed_parameters_with_and_without_a_unit`, which is expected to fail.
