# 532. On a supplier's only, draining host, a model's error stalled its run

**How it showed.** The host was drained, and a model then reported an error. The run was `stalled` with "No host will take", where it should fail. Found by a tester (a model) of the core.
A crash, a hang or a killed worker stalled it likewise.

**Cause.** An error is believed only after one more replay, and a draining host took only second copies.

**Fix.** If no other host would take a group, its working copy is rebuilt on the draining host that last had it, unless that one's disk has failed. The `Reserve` says so (`last_resort`), so a master that has not heard of the drain is still refused.
The `second` flag would not do, as such a copy takes no snapshots.

**Cost.** A drain lasts until such a run ends, as it does for any other.

**Tests.** `test_a_run_comes_to_its_end_on_the_only_host_though_that_drains` in `tests/master/test_failures.py`, and `test_an_error_fails_its_run_on_the_only_host_though_that_drains` in `tests/master/test_opening_fleet.py`.
