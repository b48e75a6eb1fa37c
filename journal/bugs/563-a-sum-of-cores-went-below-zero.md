# 563. A host's reserved cores went just below zero, and brokers hung up on it

**How it showed.** Seed 20 of the system simulator failed in CI: a host's heartbeat was malformed. Found by the project's own tests; no fleet showed it.

**Cause.** The host keeps running sums of floats, and reset them only once nothing was left. With a reservation that takes no cores, as one that only keeps seats, a rounding's remainder stayed, and could be negative.

**Fix.** Neither sum goes below zero.

**Cost.** None.

**Test.** `tests/host/admission/test_reservations.py`.
