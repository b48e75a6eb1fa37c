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

**Cost.** A clock that is behind holds the retention up until it is set or its broker stops. Stamps that earlier releases stored are believed.

**Test.** `tests/broker/cluster/test_clocks.py`.

**Tried.** With the time only in routine beats, an invitation outlived its end by a quarter of a second when all clocks were
stepped together. A broker whose clock is set now beats at once.

**One machine.** Brokers that share a machine have one clock. There the directory's master also counts time on its monotonic clock while a retention is set (`broker/retention.py`).
It saves the count every hundredth of the retention, or hourly, with the batches that it has seen ended. A batch goes only once that count too has grown by the retention.
So deletion is late by the time that the broker was off, and batches that are there at the upgrade, or when a retention is first set, stay for one more period.
That is why clusters with several clocks do not count: their disks would need room for two periods. The directory grows by at most 24 small entries a day.

**Since 0.6.0,** [running time](../running-time.md) has replaced the rules for expiry.
