# 1241. A restored run of a large batch never started (fixed)

**How it showed.** Seeds 5000977 and 5012086 of `sim.operations`, both with one replica a log. After an accepted loss, a run stayed `stalled`, waiting for a broker that was up.

**Cause.** Its log had been restored to its job alone. Its master then caught up with the directory, and read in one go that the run was opened and had ended, so it did not look at the run. Settling the override voided that end, and woke nobody.

**Fix.** Masters look at all their runs again when an override is settled.

**Test.** Seed 5012086 in `tests/sim/operations/test_seeds.py`.
