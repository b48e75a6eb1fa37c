# 5372: A first `localtime` fails a coupled run (open)

**Found** by a tester of the core. It is what the fix of [5404](5404-qsort-failed-a-coupled-run.md) leaves.

**How it shows.** A model first calls `localtime` in a later step. Its coupled run fails, and its exact one finishes.

**Cause.** That call opens a file, which no scout may.

**Fix.** None yet. Letting real units take that step would end a span wherever a process is new, so faults would change bits.

**Test.** `test_a_first_localtime_fails_no_coupled_run`, which is expected to fail.
