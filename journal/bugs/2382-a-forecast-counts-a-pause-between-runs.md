# 2382: A large batch's forecast counts a pause between its runs

**Found by** a review of the fix of [2033](2033-a-paused-batchs-page-does-not-say-so.md).

**How it shows.** A batch of over 10,000 is paused while all its runs have either ended or not begun. Once it is resumed, its page forecasts too long a time.

**Cause.** The forecast goes by the batch's age, and only runs that have begun record a pause.

**Fix.** The forecast also leaves out the time in which none of the batch's runs was under way. It does so once nine in ten ended runs have been counted, as the others would look like gaps.
Keeping each pause's span in the directory would be exact, but changes a stored entry for the sake of a forecast.

**Cost.** A wait for other batches, with no run under way, is left out too.

**Test.** `test_a_large_batchs_forecast_leaves_out_a_pause_between_its_runs`.
