# 5350: Small faults of the dashboard (open)

**Found** by a tester of the clients, in a browser, in 0.7.0. They have not been looked at since.

**How it shows.** "Saved" showed 61% for a one-seat run that had saved nothing, and a cancelled batch said "Done 100%". Next opened a run on the previous run's broken signal. `#/batch/NAME` found no batch, and the first page stuck on a deleted one. Plots were 88 pixels tall at 1366 by 650.

**Cause.** Not traced.

**Fix.** None yet.

**Test.** None.
