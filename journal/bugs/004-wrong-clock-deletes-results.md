# One wrong clock deleted fresh results

**How it showed.** With a retention of 30 days, a broker started with its clock 31 days ahead. Once it led the directory,
it deleted a run that had ended a minute before.
Found by the directed tests of 0.4.0.

**Cause.** The directory's master judged age by its own clock. The stamps that it judged, `submitted_at` and `ended_at`,
came from one broker's clock too, so one that was behind made a batch look old to all the others. Invitations expired in the
same way.

**Fix.** Every beat carries its sender's time (`broker/clock.py`). Stamps and invitations use the median of the clocks, and of
two middle ones the later, since only an early stamp gets anything deleted. A batch expires by the earliest clock among the
brokers that are up, and only if those are a majority. The brokers log a clock that is ten minutes off.

**Cost.** A clock that is behind holds the retention up until it is set or its broker stops. A cluster of one broker still has
one clock. Stamps that earlier releases stored are believed.

**Test.** `tests/broker/test_clocks.py`. Its test of a lone broker is expected to fail.

**Tried.** With the time only in routine beats, an invitation outlived its end by a quarter of a second when all clocks were
stepped together. A broker whose clock is set now beats at once. Counting days on monotonic clocks would need no dates, but
it would have to be stored all the time, and would not count the time that a cluster is off.
