# 5730: A run finished on a faulty host's word, while a sound one was up and drained (fixed)

**Found** by holding the stories of `tests/master/test_votes.py` to "no run finishes wrong while a sound host is up". They had excused drains.

**Cause.** A host that drains was no voter while any other was able.

**Fix.** It is one from the run's last step on, and gets the copies that no other host can take. `convoy host drain` does not wait for those: once the host is stopped, the other's word is enough again.

**Not taken.** Keeping the second copies there throughout: a drain of one of two hosts would last as long as the longest run. Counting the late copies in a drain: under a batch it would never end.

**Cost.** While one of a model's two hosts is drained and still up, each run is computed a third time, after its last step. Stopping that host ends it.

**Tests.** `test_a_host_that_drains_checks_the_only_other_before_a_run_finishes`, and those stories.
