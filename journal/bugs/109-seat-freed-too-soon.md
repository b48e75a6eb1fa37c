# 109: a seat was free before its instance had ended

**How it showed.** Found by the directed tests of 0.4.0. A model that takes 3 s to terminate had six live instances with `seats = 1`.

**Cause.** The agent freed a copy's seats when it told the worker to end.

**Fix.** They count, in `seats`, `instances` and `host_seats`, until the worker's process has gone. A copy that lacks only such seats on its own host
waits for them, and is not declined.

**Cost.** Each change of a seat takes as long as the model takes to end, 5 s at most. With the second computation a run has two.

**Still open,** each with a test that is expected to fail:

- *A host that is cut off keeps its instances,* while their seats go to the recovery. Brokers cannot tell it from a dead one. Keeping its seats would
  stall a run for good after a real death. Ending its instances after 3 s of silence would turn each short outage of a supplier into a replay of all its
  licensed models, and would not help on a paused host. Neither was built. Those instances are idle.
- *Probes take no seat.* A host probes before it has dialled, and a probe that queued would leave a restarted host useless to the very runs that
  hold the seats. It was weighed on paper only. A probe that a licence server refuses does not keep its model off offer.

**Tests.** `tests/master/test_seats.py`, `tests/host/test_seats_fleet.py`.
