# 5059: The run's clock trips a timeout that no probe trips (open)

**How it shows.** A model holds its output once an hour has passed since its last step. Its default step is short, and a scenario gives it two hours. On the run's clock it trips in both copies, and the run finishes with other rows than outside Convoy. It is what the fix of 5054 leaves.

**Cause.** A probe takes a few steps of the default size. `convoy reference` and a customer's own models have no policy in which to choose, and always get the run's clock.

**Not taken.** Probing under a clock that leaps by hours would find it. But it would also refuse every model with a timer or a licence date, for which the run's clock is right.

**What to do.** Set `images = false` for a model with a timeout.

**Test.** `test_a_timeout_that_only_a_longer_step_trips_is_found`, which is expected to fail.
