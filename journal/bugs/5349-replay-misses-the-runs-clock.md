# 5349: `host replay` misses a failure by the run's clock (open)

**Found** by a tester of suppliers' hosts.

**How it shows.** A contained unit fails by its clock, in a loop with an open unit of the same supplier. `convoy host replay` says that no model failed.

**Cause.** The audit log says that a copy was in a runner only if its whole group was, so the replay gives that unit the host's clock.

**Fix.** None yet. The replay should take each unit's clock from the run.

**Test.** `test_a_failure_by_the_runs_clock_comes_again`, which is expected to fail.
