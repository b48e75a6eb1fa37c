# 109: a seat was free before its instance had ended

**How it showed.** Found by the directed tests of 0.4.0. A model that takes 3 s to terminate had six live instances with `seats = 1`.

**Cause.** The agent freed a copy's seats when it told the worker to end.

**Fix.** They count, in `seats`, `instances` and `host_seats`, until the worker's process has gone. A copy that lacks only such seats on its own host
waits for them, and is not declined.

**Cost.** Each change of a seat takes as long as the model takes to end, 5 s at most. With the second computation a run has two.

## Probes took no seat: fixed

A probe now queues for a seat as a run does, behind second copies and ahead of all else, and then waits for one of `host_seats` (`host/probe_seats.py`). It has one instance at a time.
A restarted host keeps its probes' results, so it needs no seat. A run whose host has withdrawn its model, to probe it again, gives up its seat once its rows are saved. Or the two would wait for each other.

**Cost.** A new file is not on offer while runs hold every seat. A new host with `seats` probes only once brokers answer it, about 3 s after it dials, and a supplier's hosts
may have to take turns. A model that is slow to start takes up to four times as long to probe. `host check` and `qualify` reach no broker, and still take no seat.

## A host that is cut off keeps its instances: open

Its seats go to the recovery after 3 s. We built a host that ends its seated instances once no broker has been heard for 3 s, and ran it on a fleet with two hosts, `seats = 1`,
and a model of 1 ms a step. One run each, on a busy machine:

| | Kept | Ended after 3 s |
| --- | --- | --- |
| One host is cut off: instances at once | 2 | 1 |
| The whole supplier is out for 5 s at about step 16,000: starts of the model | 1 | 2 |
| Then, the time until 6,000 more steps are saved | 2.6 s | 30.3 s |

It was taken out. The replay grows with the run, and would hit every licensed model at once, also when the brokers are what is out.

A second try ended only copies that could be replayed within a second, once no broker was in reach. In the simulated world, that passed this bug's test.
But `test_seats_stay_taken_while_their_supplier_is_cut_off_and_its_hosts_return_one_by_one` then saw a unit rebuilt though nothing was lost, and costly models would still exceed the limit. It was taken out too.

No rule can serve both rows. A host hears the same silence in each, and must end its instances in the first and keep them in the second. Brokers hear the same silence from a host that is cut
off and from a dead one, and must keep the seats of the first and give away those of the second. A paused host can end nothing. The extra instances take no steps beyond the inputs that they have.

**Tests.** `tests/master/test_seats.py`, which has the open part as expected to fail, and `tests/host/admission/test_seats_fleet.py`.
