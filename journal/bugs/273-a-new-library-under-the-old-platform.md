# 273: runs used a new library under the old platform

**How it showed.** Found by a tester (a model) of the hosts. A library was replaced three times under a batch of 80 runs: 11 finished with the other library's values, and 4 failed as not repeating themselves.

**Cause.** Only the agent looked at the libraries, every 2 s. A worker never checked what it had loaded.

**Open.** No fix has been tried.

**Test.** `tests/host/test_platform_changes_fleet.py`.
