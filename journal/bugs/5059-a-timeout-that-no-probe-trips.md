# 5059: The run's clock tripped a timeout that no probe tripped (fixed for suppliers)

**How it showed.** A model holds its output once an hour has passed since its last step. Its default step is short, and a scenario gives it two hours. On the run's clock it tripped in both copies, and the run finished with other rows than outside Convoy. It is what the fix of 5054 left.

**Cause.** A probe took a few steps of the default size.

**Fix.** A contained model that may read a clock gets one more life of four steps, each of which moves the clock by 25 hours. If that changes its rows, its owner must choose its clock.

We had feared that this would refuse every model with a timer or a licence date. A model whose outputs are times does not repeat itself outside a runner, so it has no choice to make. The leaps end before today, so no licence ends.
And they count only if a life from the same date without leaps differs, so a seed or a licence that is not yet valid does not. A model that fails under them is left alone, as its run would fail too.

**Cost.** One or two short lives more in such a probe.

**Left.** `convoy reference` and a customer's own models have no policy, and always get the run's clock. A timeout that a parameter turns on, or one of over a day, is not seen.

**Tests.** `test_a_timeout_that_only_a_longer_step_trips_is_found` and `test_a_date_is_no_timeout`.
