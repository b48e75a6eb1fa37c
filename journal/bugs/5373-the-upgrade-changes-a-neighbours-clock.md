# 5373: The upgrade changes the clock of a unit beside an open one (open)

**Found** by the tester of the fixes to clocks. The fix of 4000 caused it.

**How it shows.** Under 0.7.0 a unit turns open during a run, and its neighbour's rows follow its clock. After the upgrade, the run fails as not repeating itself.

**Cause.** 0.7.0 gave the whole group the host's clock, and recorded none. The replay now gives the neighbour the run's.

**Fix.** None. Such a run's rows were already unlike the reference's, so the upgrade steps say to submit it again.

**Test.** None. It needs a stored run of 0.7.0.
