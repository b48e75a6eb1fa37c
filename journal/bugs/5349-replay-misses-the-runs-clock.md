# 5349: `host replay` missed a failure by the run's clock (fixed)

**Found** by a tester of suppliers' hosts.

**How it showed.** A contained unit fails by its clock, in a loop with an open unit of the same supplier. `convoy host replay` says that no model failed.

**Cause.** The audit log says that a copy was in a runner only if its whole group was, so the replay gives that unit the host's clock.

**Fix.** The entry of such a group names the units that were in runners, and the replay puts those in runners again.

**Test.** `test_a_failure_by_the_runs_clock_comes_again`.
