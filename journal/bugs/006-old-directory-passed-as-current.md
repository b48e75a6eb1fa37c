# A broker passed its old directory off as current

**How it showed.** A broker that had been down, and came back without a majority, let `report NAME` pass on the night
before's run, left an accepted batch out of `batches`, exported a deleted run, and gave a revoked person results. With a
majority, deleted runs showed again for a moment in 44 of 53 records.
Found by the directed tests of 0.4.0.

**Cause.** Each kind of request chose whether to catch up. Most did so only when they found nothing, or went on if it
failed, and the client ignored `stale` when it looked a name up.

**Fix.** One gate, `broker/freshness.py`, has the directory's master prove its lead, and applies all that it has saved, before
any request is served. It then drops a caller whose link a revocation has just closed. If the proof fails, the answer is
Unavailable, but for what an operator needs: the list of brokers, an override, and a status in which some run lacks its brokers.
That status shows every run as stalled, so it says nothing that a later change could have made false. Names, `last`, the
retention setting and the dashboard's caches take only a current answer. The dashboard checks its user again after the work.
`/metrics` catches up before it checks the token, and without a majority gives only the broker's own health.

The checker now fails a record in which a deleted run is shown or exported afterwards (part of bug 121).

**Cost.** A status or a page of rows took 0.7 to 1.8 ms and now takes 2.8 to 4.0 ms (medians of 500, two runs each, three
brokers on four cores of a busy machine). Results cannot be read without a majority of the directory's replicas, even if the
run's own are up, nor from a broker whose disk takes no writes. After an override they can.

**Test.** `tests/broker/cluster/test_read_barrier.py` and `test_freshness_fleet.py`. Two older tests asked for the bug: that a last
replica serves a finished run with no override, and that a broker with a failed disk does. Both now expect Unavailable there.

**Tried.** Showing an ended run as stalled whenever the proof failed: `status` of a deleted run then still exited with 0.
Showing a run as stalled although its master had just proven itself, which is untrue. Leases would save the round trip, but
rest on clocks.
