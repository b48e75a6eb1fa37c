# 2025: A cancel in a pause erases warnings

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** A model warned in five steps. The run was paused and cancelled, and neither its status nor its manifest had the warnings.
A paused run also lacked its start time, recoveries, moves and notes, so the dashboard said that it never started, and its times and forecast counted the pause (2033).

**Cause.** Three places made the status of a run that has no `Run`, and each read a different part of its log. The one that ends it read least.

**Fix.** One function serves all three, also for a run that waits for memory or a table, or whose master met an internal error. See [pausing](../pausing.md).

**Cost.** One record for each pause of a run. It has three added fields, and a status has `paused_s`.

**Test.** `test_a_run_keeps_its_history_while_it_is_paused_and_if_it_is_cancelled_then` and `test_a_pause_counts_in_no_forecast_or_time`, in `tests/broker/runs/test_pausing.py`.
