# 465. The firewall's test now and then saw no recovery

**How it showed.** `test_a_host_serves_from_behind_it_and_no_marker_reaches_a_broker` failed once in CI: no recovery came from a snapshot. Found by the project's own tests.
With three at once on three cores, it failed 3 times in 9.

**Cause.** The test was wrong. It killed the host that status named, and took a recovery for certain. Each failed run listed a move instead, of 3 to 6 s, which ended
just past the step of the kill. A copy from step 0 had been catching up on the other host, and took over. The rows do not depend on that.

**Fix.** The test kills both hosts, and starts the other one again. No copy is left, so the state must come from the vault. All its assertions are as they were. It passed 9 times in 9 under the same load.

**Cost.** One more start of a host, in that test.

**Not chosen.** Starting the second host only after the kill: then nothing would show that two hosts side by side leak no marker.
