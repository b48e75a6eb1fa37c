# 2322: Durations that were saved with eight decimals fed the row before

**How it showed.** 75 of 1,800 steps of a 1 Hz workbook were wrong. Found by a tester (a model) of the fixes of the readers, on a fleet.

**Cause.** The fix of 2015 kept any multiple of 10 µs. But 1e-8 days is 864 µs, so every fifth such time is one.

**Fix.** Days with up to twelve decimals mean whole milliseconds, unless other cells of the column are surely finer. Deciding by the cell alone would have rounded every 27th row of a 10 kHz log. It costs nothing.

**Test.** `test_durations_are_as_fine_as_their_column`.
