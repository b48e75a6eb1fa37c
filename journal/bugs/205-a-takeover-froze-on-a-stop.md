# A takeover froze on a stop's long stay outside its limit

**How it showed.** Found by a tester (a model) of the limits. A run with 2,000 values a row had a stop with `longer_than = 167`, and
was outside that limit when its master died. The heir froze for about 1.2 s, passed for dead, won the run back and froze again: 53
times in a minute, with no step saved. The same find's long delay is [162](162-history-held-the-loop.md).

**Cause.** The new master read the whole stay back in one call, and threw the work away with each loss of the log. It read through
a sheet, so a run with any stop also loaded its delays' history in one go.

**Fix.** `master/exact/stop_history.py` reads only the records of the stay, 16 MiB at each tick, before the run is built.

**Cost.** The same case now has no freeze, and had saved again when asked 2.4 s after the kill. A slice has at most 512 records, so
a narrow run that has been outside its limit for an hour of wall time takes about a second longer to take over (by calculation).

**Test.** `test_a_long_stay_outside_a_stops_limit_is_read_back_in_slices` in `tests/master/test_long_work.py`.
