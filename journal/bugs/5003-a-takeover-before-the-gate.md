# 5003: a takeover on the way to the gate held a test for good

**Found by** a hunt with random stops, in `test_a_rolling_restart_and_a_replacement_lose_nothing`. It was a known hazard of every test with a gate and several brokers.

**Cause.** The gate has no input, so it runs to its limit at once, and waits inside a step. There it cannot send its rows again to a new master. A broker that gets no core for 0.8 s is enough for a takeover.

**Fix.** The waits of the lab and of nights see a status that says so, and move the gate on by one step.

**Test.** `test_a_run_reaches_the_gate_though_its_master_is_lost_on_the_way`, which times out without that.
