# 545. A host whose `data` is restored from a backup opens a build that it has closed since (open)

**How it shows.** An owner closes a build, replaces it and opens the successor. The host's `data` is then put back from before the closing, and the old build is open again.
Suspected by a tester (a model) of operating, and confirmed with the test below, which has no fleet. Emptying `data` is safe: see [541](541-a-closed-build-opened-with-its-hosts-end.md).

**Cause.** The host takes back from the brokers only the terms of builds that its disk does not know. It then states the disk's older terms under a higher revision.

**Weighed on paper.** Always applying the brokers' word too would let a lagging broker's narrower terms close a build for good, and stall its runs.
The host would have to store its statement's revision with its index, to tell which is newer. That was not tried.

**Test.** `test_a_host_whose_data_is_restored_opens_no_build_that_it_closed_since` in `tests/host/test_closed_builds.py` is expected to fail.
