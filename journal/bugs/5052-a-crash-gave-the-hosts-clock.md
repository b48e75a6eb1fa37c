# 5052: A crash gave a model the host's clock (fixed)

**How it showed.** A model with a seed from its clock followed a null pointer at step 3,000. The run kept 2 rows, and said that it does not repeat itself. Found by a tester of rows.

**Cause.** A segfault in a watched runner may be the watch's own trap, so the group started again as an open one. Two other objections of the watch did the same.

**Fix.** It starts again in a runner that is not watched.

**Cost.** A model that reads the CPU's counter while it blocks SIGSEGV, and only late in a run, now fails as a crash. Impure ones always did. `images = false` runs it.

**Test.** `test_no_fault_or_policy_takes_the_runs_clock_away`, with `crashes` and `meets_a_trap`.
