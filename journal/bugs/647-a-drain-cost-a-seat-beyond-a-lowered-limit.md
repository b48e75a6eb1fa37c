# 647. A drain cost a run its seat beyond a lowered limit

**How it showed.** Found by a tester (a model) of the operator's tools. `seats` was lowered under four runs, and one run's host was drained. That run saved its last row, and then stalled until the others had ended.

**Cause.** A draining host gave up a finished copy as soon as another host would take its group. The second computation then needed a new seat, where [424](424-a-lowered-limit-holds-up-a-second-computation.md) passes on the old one.

**Fix.** If the model has seats, that copy stays until the second is no longer queued. The rules for a queued second copy then free its seat or pass it on, as on any host.

**Not changed.** The tester also restarted the host, and the run waited too. That would take a new instance beyond the owner's limit, which the limit forbids. The manual now says so.

**Cost.** Beyond a lowered limit, a drain lasts until that second computation has ended.

**Test.** The cases of `test_runs_beyond_a_lowered_limit_finish_on_the_seats_that_they_have` that drain, in `tests/master/test_seats.py`. The tester's script passes on a fleet.
