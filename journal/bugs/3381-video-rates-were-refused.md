# 3381: Exact logs at video rates, and binary staircases, were refused

**Who found it.** A tester (a model) of the fixes to readers and to `host replay`.

**How it showed.** Logs of 29.97 and 59.94 Hz needed `round_times`, as did logs of 128 Hz with each time twice.

**Cause.** The second fixes of 3022 and 3026 took them for a drifting sum, and for merged times.

**Fix.** Those rates count as true clocks, and times that all come twice as jumps.

**Cost.** A sum that happens to keep 29.97 Hz is believed.

**Test.** `test_a_video_rate_or_a_binary_staircase_needs_no_line`.
