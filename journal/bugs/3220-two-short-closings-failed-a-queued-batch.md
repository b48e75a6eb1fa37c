# 3220: Two short closings failed a queued batch

Found by a tester of the fix of [3040](3040-two-closings-counted-as-one.md).

**How it showed.** Ten runs queued on a full host. Their model was closed for 5 s, and they stayed `stalled`, with the refusal in their notes. Another 5 s, five minutes later, failed them all. Runs that waited for a seat kept the false note too.

**Cause.** Only a `Reserved` ended a refusal. A host sends none for a place that just waits its turn, and a run that lacks a seat does not ask. Meanwhile each refused run kept the count alive.

**Fix.** A refusal also ends in two other ways:

- The host answers a heartbeat that was sent a second after the request, and has not declined. That clears the count.
- A host that refused makes a new offer. The run asks again, and the count is forgotten unless a run is refused within a minute.

**Not built.** Clearing the count at each new offer: a host that often reconnects would keep a closed model's runs from failing. A message for each queued place: large batches would pay for it.

**Cost.** If the model is still closed after a new offer, a run that waits for a seat shows `queued` until it has asked, and its five minutes may begin again.
An opening that is shorter than a minute, and in which no run could ask, still does not part two closings.

**Tests.** Those with this number in `tests/master/test_refused_runs.py`.
