# 427. A host that had missed a replacement made the old build current again

**How it showed.** A host was down while a build was replaced by one that is slow to start. Later it was the only host up. A run that was submitted during
its probe finished with the old build's rows, and only its manifest said so. Found by a tester (a model) of operating.

**Cause.** A build stays current on its host until its successor is ready, so that a broken file takes no model off offer. Brokers took that for a vote.

**Fix.** An offer names the models whose files the host has yet to prepare. Its predecessor of such a file has a vote only if it is the build that the directory calls current.

**What failed.** At first a host had a vote if it also kept the current build. Another tester (a model) showed that after a rollback it does.
Its report of the same after a pause was the rule for roll-outs: for the 10 s that a paused host's link lasts, its build stays current, and `convoy models` says so. Having a host distrust
an old look at its folder was built for that, changed nothing, and was taken out.

**Cost.** Such runs wait for the probe, or for another host.

**Test.** The two of hosts that missed something, in `tests/host/links/test_returning_fleet.py`.
