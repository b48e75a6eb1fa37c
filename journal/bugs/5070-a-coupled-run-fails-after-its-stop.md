# 5070: A coupled run fails for what comes after its stop (open)

**Found** by the tester of the fixes to clocks.

**How it shows.** A run with `[coupling]` would stop at step 300, and its model would open a socket at step 320. It fails at step 2, and later coupled runs of that model are refused.

**Likely cause.** A scout meets the call beyond the stop, and that ends the run without waiting for earlier rows.

**Fix.** None yet. It should count as a failure at that step does.

**Test.** `test_a_socket_after_the_stop_fails_no_coupled_run`, which is expected to fail.
