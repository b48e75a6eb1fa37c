# 3365: A program that its host may not trace outlived its model (fixed)

**How it showed.** One changed its user under a root with Docker's rights. Another lifted its limits and forbade core dumps, under an ordinary user. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** [2424](2424-a-program-that-resets-its-limits-lives-on.md) follows `/proc/PID/root`, which needs the right to trace, and a first thread that lives.

**Fix.** If that fails, the root is taken from its last thread's `mountinfo`, which anyone may read.

**Cost.** That file is read for each process of another user whenever a confined instance ends.

**Test.** `test_nor_one_that_its_host_may_not_trace`.
