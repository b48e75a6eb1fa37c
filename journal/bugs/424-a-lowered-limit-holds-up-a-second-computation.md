# 424. After `seats` is lowered, a run with all its rows waits for a seat

**How it shows.** Two runs hold two seats, and the owner lowers them to one. The shorter run saves its last row, and is then `stalled` until the other ends.
The manual said that its units may finish. Found by a tester (a model) of the core.

**Cause.** The second computation was a new instance, and was judged by the new limit.

**Fix.** A host passes the seats of a working copy, once its process has ended, to its group's second copy if that waits there (`Agent._bequeath`). No limit is consulted, as the number of
instances does not rise. While more seats are in use than the limit allows, the master puts the second copy on the working copy's host.

| Which rule gives way | Verdict |
| --- | --- |
| No run finishes unless it was computed twice | No: that is [bug 20](020-unrepeated-rows-finished.md). |
| A run keeps its seats until it ends | No: it waited for as long as the longest other run. |
| No instance starts beyond the limit | Yes, in place of one that was beyond it. If the licence has really shrunk, the model refuses to start, and the run waits. |

**Cost.** A lowered limit is exceeded for one replay longer. A group that by itself needs more than the new limit is one that the policy forbids, so its run stalls until that is undone.

**Tests.** `test_a_run_beyond_a_lowered_limit_finishes` in `tests/host/admission/test_seats_fleet.py`, and one in `tests/master/test_seats.py` with three hosts.
