# 2740: A single-precision period with 15 digits fed the row before

**How it showed.** Times `k * (double)0.1f`, saved as a workbook saves them, were wrong at 932 of 1,000 steps. Found by a tester (a model) of the fix of 2660, on a fleet.

**Cause.** The column was admitted as an exact clock within 1e-12 s, but its period was then tested to four bits.

**Fix.** Both tests allow what 15 digits lose. It costs nothing. A period that is no short decimal, such as `1/30f`, is not mended but refused, as in [2741](2741-two-readings-of-the-same-times.md).

**Test.** `test_a_single_period_with_fifteen_digits_needs_no_line`.
