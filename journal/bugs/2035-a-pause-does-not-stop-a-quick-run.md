# 2035: A pause does not stop a quick run

**Found by** a review of 7361b0ec with directed tests.

**How it showed.** `pause` was granted, and the run saved 228,000 more steps in 21 s.

**Cause.** A run was paused only at a moment when all that it had written was saved, and nothing stopped it writing. A run that waited for its new master's memory was not paused at all, and kept its hosts.

**Fix.** It [stops first](../pausing.md), and is set aside once that is saved. Runs that wait are paused too.

**Cost.** A status that is asked for just after a pause waits for one save.

**Test.** `test_a_pause_stops_a_run_that_always_has_rows_on_their_way_to_the_disks`, and the one about memory, in `tests/broker/runs/test_pausing.py`.
