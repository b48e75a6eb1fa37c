# 2491: Shifted singles still feed the row before

**How it shows.** Singles that were cut at 600 s, shifted to 0 and printed with `%f` are wrong at 960 of 2,000 steps. Cut at 100 s, they were wrong even in full. Found by a tester (a model) of the fix of 2321.

**Cause.** Such singles keep the binary grid of their old place. It was measured after they had been replaced by decimals, and only if every bit was there.

**Fix.** It is measured before, and the first 32 times may each miss it by what six decimals lose. We had thought that text has lost the grid, but it only blurs it:
32 jittery times lie so near the finest such grid, of 2^-19 s, by a chance of 0.63^32, or 4 in ten million. Once all times are on one clock's ticks, no finer clock is tried.
Allowing that miss on grids that are finer still was wrong: every column has those, and 60 Hz logs moved onto ticks of 10 µs.

**Rejected: refusing every held table whose row at some step depends on a guess.** Shifted singles are late by up to 0.5 ms, and so is an ordinary bus logger.
That rule would refuse most such logs, and all the single-precision files that are now read rightly. This was reasoned, not measured.

**What mending cannot decide is refused.** Singles cut at 3 s and printed with seven digits miss too few ticks to show why. So a sheet with `interpolation = "hold"` is refused if most of its times are round,
and a value changes at one that misses a round time as narrowly as rounding would. The message names the row to add if that was meant.

**Cost.** Such tables give other rows, and a typed `0.4000001` needs a row at 0.4. Printed times of under 32 rows show no grid. Those, and times that an interpolated table feeds to an integer, are read as written, as in [2012](2012-rounded-times-fed-the-wrong-row.md).

**Test.** `test_shifted_singles_are_mended_or_doubted_with_their_period`.

**Replaced** by the fix of [2741](2741-two-readings-of-the-same-times.md). Shifted singles and binary stamps are no longer told apart. However few they are, a run whose rows depend on that is refused.
