# 2860: An even log of 128 Hz was refused

**How it showed.** Held logs of 128 or 1,024 Hz were asked for `round_times`. Found by a review of the fix of 2741, before any release had it.

**Cause.** Their own period passed for the grid of shifted singles, which is so coarse that every time is near some round tick.

**Fix.** Rounding makes times uneven, so 32 or more even times have no such grid. That costs nothing. Fewer can still need the line.

**Test.** `test_an_even_log_needs_no_line_at_any_rate`.
