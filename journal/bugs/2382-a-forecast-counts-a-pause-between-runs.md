# 2382: A large batch's forecast counts a pause between its runs

**Found by** a review of the fix of [2033](2033-a-paused-batchs-page-does-not-say-so.md). **It is open.**

**How it shows.** A batch of over 10,000 is paused while all its runs have either ended or not begun. Once it is resumed, its page forecasts too long a time.

**Cause.** The forecast goes by the batch's age, and only runs that have begun record a pause.

**Fix.** None yet. The directory could keep each pause's span, and a summary give them. Its entry for a resumption has no time so far.

**Test.** `test_a_large_batchs_forecast_leaves_out_a_pause_between_its_runs`, expected to fail.
