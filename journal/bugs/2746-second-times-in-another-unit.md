# 2746: Second times passed if the first were not in seconds

**How it showed.** In `time [ms],w,Slope X,v`, with both times starting at -100, `v` went by the first times. Found by a tester (a model) of the fix of 1930.

**Cause.** The column's first cell was compared with the first time in seconds.

**Fix.** A column starts as the times do if it does so in any unit of time.

**Cost.** A rising column that starts at, say, a thousand times the first time needs a `time` line.

**Test.** `test_second_times_may_start_alike_in_any_unit`.
