# 842. An accepted loss opened a closed build

**How it showed.** On a fleet, by a tester of [closings](../closing-is-a-record.md). One host closed a model, the file was replaced, and the model was opened. The brokers then went back to older backups.
If that host was down, or its `data` had been emptied, a customer ran the old build on the other host, which had known it to be closed. 0.5.0 refused that run after the emptying.

**Cause.** Only the directory and the closing host stored the closing.

**What failed.** At first a host only kept the closings of its replaced builds, and told nobody. That left a host that never heard of the closing, one that still had the build as its file, and the model's own closings.

**Fix.** [Every host remembers, and the supplier waits for all of them](../closing-is-a-record.md#after-an-accepted-loss).

**Tests.** `test_an_accepted_loss_opens_no_closed_build` in `tests/broker/directory/test_closings.py` and the next two, and one on a fleet in `tests/host/models/test_closed_builds.py`.
