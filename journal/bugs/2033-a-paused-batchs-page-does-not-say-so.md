# 2033: A paused batch's page does not say so

**Found by** a review of 7361b0ec with directed tests, in a browser.

**How it showed.** The page said "no run has its places yet", and its bar was empty. A run that was then cancelled "never started". Times and forecasts counted the pause.

**Cause.** The page dropped every run's notes, and its bar had no part for queued runs, which were taken to have no steps. The rest is [2025](2025-a-cancel-in-a-pause-erases-warnings.md).

**Fix.** While no run is under way, the page gives the reason of the first queued one, and the bar counts queued runs' steps. A run's duration and pace leave out its `paused_s`.
A batch of over 10,000 is forecast from its age, less its pauses: the largest sum of `paused_s` over runs whose lives do not overlap. Taking only the longest was tried first, and counted all pauses but one.
A pause that meets no begun run is still not seen.

With the archive away, the page also said `finished` where `status` said `stalled`, as it kept finished runs for good. If all that it has kept have ended, it now asks for one again, and for all if that is out of reach.

**Cost.** One more status for each look at a batch.

**Test.** `tests/promises/test_one_answer.py`, `tests/web/test_night.py`, and `test_a_pause_counts_in_no_forecast_or_time`.
