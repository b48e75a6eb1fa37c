# 2321: Three more kinds of single-precision times fed the row before

**How it showed.** Singles that were cut at 600 s and shifted to 0 were wrong at 960 of 2,000 steps. So were a double clock that adds `0.1f`, and summed singles with seven digits. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2012 measured rounding by the shifted time, took 0.10000000149 for an odd period, and allowed too little for printing.

**Fix.** Shifted singles keep the binary grid of their old place, which now counts towards the reach. An exact period that is a rounded single is read as its decimal. Such tables give other bits.
Singles from beyond 8,192 s that were shifted are still read as written, as their grid is that of a 1,024 Hz clock.

**Test.** `test_further_traces_of_single_precision_are_mended`.

**Replaced** by the fix of [2741](2741-two-readings-of-the-same-times.md). Shifted singles and binary stamps are no longer told apart. However few they are, a run whose rows depend on that is refused.
