# 2033: A paused batch's page does not say so

**Found by** a review of 7361b0ec with directed tests, in a browser.

**How it showed.** The page said "no run has its places yet", and its bar was empty. A run that was then cancelled "never started". Times and forecasts counted the pause.

**Cause.** The page dropped every run's notes, and its bar had no part for queued runs, which were taken to have no steps. The rest is [2025](2025-a-cancel-in-a-pause-erases-warnings.md).

**Fix.** While no run is under way, the page gives the reason of the first queued one, and the bar counts queued runs' steps. A run's duration and pace leave out its `paused_s`.
A batch of over 10,000 is forecast from its age, less the longest `paused_s` of its runs. Of several pauses that no one run spans, it thus leaves out only the longest.

**Cost.** None.

**Test.** `tests/promises/test_one_answer.py`, and `test_a_pause_counts_in_no_forecast_or_time`.
