# 273: runs used a new library under the old platform

**How it showed.** Found by a tester (a model) of the hosts. A library was replaced three times under a batch of 80 runs: 11 finished with the other library's values, and 4 failed as not repeating themselves.

**Cause.** Only the agent looked at the libraries, every 2 s. A worker never checked what it had loaded.

**Fix.** A worker gets the stamps of its models' libraries, and checks them before and after loading (`footing.loading`). If one has changed it ends
as if killed, which counts against no model. It costs two `stat` calls for each watched path at a copy's start.

**What remains.** By reading: a library that a model opens only after instantiation is covered just by the agent's look every 2 s.

**Test.** `tests/host/test_platform_changes_fleet.py`.
