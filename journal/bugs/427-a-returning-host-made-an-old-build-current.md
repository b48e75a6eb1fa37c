# 427. A host that had missed a replacement made the old build current again

**How it showed.** A host was down while a build was replaced by one that is slow to start. Later it was the only host up. A run that was submitted during
its probe finished with the old build's rows, and only its manifest said so. Found by a tester (a model) of operating.

**Cause.** A build stays current on its host until its successor is ready, so that a broken file takes no model off offer. Brokers took that for a vote.

**Fix.** An offer names the models whose files the host has yet to prepare. Its predecessor of such a file has no vote, unless the host also has the build that the directory calls current.

**Cost.** Such runs wait for the probe, or for another host.

**Test.** `test_a_host_that_missed_a_replacement_does_not_make_the_old_build_current` in `tests/host/test_returning_fleet.py`.
