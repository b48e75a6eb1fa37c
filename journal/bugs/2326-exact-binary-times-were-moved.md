# 2326: Exact binary times were taken for rounded singles

**How it showed.** In half an hour of a 1,024 Hz clock, 90 of the first 199 samples came a step late. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2012 took any fraction that uses a single's last bits for a rounded one.

**Fix.** It must also lie off the binary grid of the short fractions. That costs nothing.

**Test.** `test_a_long_binary_clock_is_left_alone`.
