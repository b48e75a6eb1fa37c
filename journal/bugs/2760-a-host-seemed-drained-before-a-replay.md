# 2760: A host could seem drained before a failed unit's replay

**Who found it.** A review of the fix of 2346, which brought it. No release had it.

**How it showed.** On the fake clock, a supplier's only host had no unit for a tick, between a failed copy and its replay. `convoy host drain` could have ended there, and the run would have stalled once the host was stopped.

**Cause.** The failed copy was released when a record was saved, and the replay was started at the next tick.

**Fix.** Both happen together, as they did before. It costs nothing.

**Test.** `test_a_host_is_never_empty_between_a_failed_copy_and_its_replay` in `tests/master/test_failures.py`.
