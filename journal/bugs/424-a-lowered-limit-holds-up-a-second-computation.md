# 424. After `seats` is lowered, a run with all its rows waits for a seat

**How it shows.** Two runs hold two seats, and the owner lowers them to one. The shorter run saves its last row, and is then `stalled` until the other ends.
The manual said that its units may finish. Found by a tester (a model) of the core.

**Cause.** The second computation is a new instance, and is judged by the new limit.

**Why it stays.** Three rules meet here, and one must give way: no instance starts beyond its owner's limit; no run finishes unless it was computed twice;
and a run that has its seats keeps them. A second copy that inherited the seat would break the first, which is the owner's licence. The manual now says what happens.

**Test.** `test_a_run_beyond_a_lowered_limit_finishes` in `tests/host/test_seats_fleet.py` is expected to fail.
