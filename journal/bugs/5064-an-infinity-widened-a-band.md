# 5064: A brief infinity widened a band (fixed)

**How it showed.** A signal was infinite for 3 steps, and came back at another level. Its coupled run failed with an internal error. Found by a tester of the core, before any release had it.

**Cause.** The rounds estimate a signal's change over pieces of 16 steps, which bridged the gap. The master's check counts no change across one, and so found an input outside its band.

**Fix.** The estimate is 0 while its window holds a row that is not finite.

**Cost.** A narrower band for 448 steps after one.

**Test.** `test_one_that_is_briefly_infinite_keeps_within_its_band`.
