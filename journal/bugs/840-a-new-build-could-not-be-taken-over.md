# 840. In a roll-out, no other host took over a run of the new build (fixed)

**How it showed.** On a fleet, by a tester of [closings](../closing-is-a-record.md). One host had the new file and died. The other fetched the build from the vault, and did not offer it. The run stalled, and `host status` gave no reason. 0.5.0 finished it.

**Cause.** A build from the vault was served only if it had a closing, so that forgetting one opens nothing. But a build gets its first closing when its file goes. Tests of the vault gave every pinned build one.

**Fix.** Brokers also tell hosts which builds are any host's file. Those are never forgotten, so their model's closings are enough.

**Test.** `test_a_host_that_a_roll_out_has_not_reached_takes_over_a_run_of_the_new_build` in `tests/host/models/test_closed_builds.py`.
