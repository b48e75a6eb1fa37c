# 532. On a supplier's only, draining host, a model's error stalls its run (open)

**How it shows.** The host is drained, and a model then reports an error. The run is `stalled` with "No host will take", where it should fail. Found by a tester (a model) of the core.

**Cause.** An error is believed only after one more replay, and a draining host takes only second copies.

**Open.** No fix was tried. That replay could be reserved as a second copy is.

**Test.** `test_an_error_fails_its_run_on_the_only_host_though_that_drains` in `tests/master/test_opening_fleet.py` is expected to fail.
