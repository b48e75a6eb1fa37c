# 5070: A coupled run fails for what comes after its stop (open)

**Found** by the tester of the fixes to clocks.

**How it shows.** A run with `[coupling]` would stop at step 300, and its model would open a socket at step 320. It fails at step 2.

**Cause.** A scout meets the call beyond the stop, and that ends the run without waiting for earlier rows.

**A fix that was undone.** The run finished its rounds up to the forbidden step, so that the stop came first (`experiments/coupled-stop-first.patch`). Its tester showed that the bits then follow that step, which depends on the host (5970).
With `images = false` on one, 284 of 302 rows differed from the reference, within the band and with nothing said. A briefly slow host also failed such runs (5972). A failure is better than other bits.

**Test.** `test_a_socket_after_the_stop_fails_no_coupled_run`, which is expected to fail.
