# 5333: Drafts fill the brokers' disks (open)

**Found** by testers of the system's limits and of the clients.

**How it shows.** A run with 232 MB of rows and one seat was accepted for disks of 400 MB. All three brokers went to `disk failed`, and nobody could submit. A sweep over a late event did the same with no special setting.

**Cause.** Rows that await their second computation, or come from an earlier run, are stored as drafts, and then again as rows. `facts_of` in `broker/submit/resolving.py` counts them once.

**Fix.** None yet. Admission should count drafts, or they should go once their rows are saved.

**Test.** `test_a_long_runs_rows_fit[1]` and `test_so_do_those_that_a_run_takes_from_another`, which are expected to fail.
