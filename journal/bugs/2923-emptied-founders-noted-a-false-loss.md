# 2923: Emptied founders noted a loss that was none (fixed)

**Found by** further seeds of the test of [760](760-a-rebuilt-site-founds-a-second-directory.md), on a simulated cluster.

**How it showed.** The three founders lay in one site, which the directory's majority had left. They came back empty, and the brokers halted, though the other sites held everything. With no cut at all, 1 seed of 20 did so.

**Cause.** An empty directory names the founders as its members. A founder that had finished its merge, but had no record yet, passed that on as the word of a broker that has forgotten nothing. Most of those members had indeed forgotten.

**Fix.** A copy without records counts as an old one, whoever holds it, so a later copy clears the suspicion. None of 25 seeds then halted.

**Cost.** Where that loss is real, it may be noted up to 3 s later.

**Test.** `test_brokers_serve_again_by_themselves_once_a_rebuilt_site_of_all_founders_is_heard`, at seeds 1 and 4.
