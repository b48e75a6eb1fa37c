# 5224: A variant's other model may have another unit behind the base's factor

**Found** by reading the fix of [5204](5204-a-unit-changes-behind-a-factor.md).

**How it showed.** The base takes a model's km/h through `factor = 0.25`. A variant names a model that gives m/s. Submitted without its base, it is accepted.

**Cause.** Only a broker knows a model's units, and it is not told which model the factor was written for.

**Fix.** None yet. A batch that has both, such as a sweep, is [refused](5216-one-input-in-two-units.md). `convert = true` is right for any model.

**Cost.** None.

**Test.** `test_a_factor_stays_with_the_model_that_it_was_written_for`, which is expected to fail.
