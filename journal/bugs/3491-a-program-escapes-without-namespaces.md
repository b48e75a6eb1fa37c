# 3491: Without namespaces, a program can outlive its model (open)

**How it shows.** With `unconfined = true` on a machine that refuses namespaces, a program that sets its limit on file locks or changes its user is not killed. Found by a review of [2424](2424-a-program-that-resets-its-limits-lives-on.md).

**Cause.** It has no root folder of its own, so that limit is its only mark. 2424 gives the marks that would not do. No further fix was tried.

**A lead, not built.** A seccomp filter could make setting that one limit do nothing, and `/proc/PID/limits` shows the mark under any user. A subreaper for each worker would show a model children that it never started.

**Test.** `test_nor_one_that_sets_its_own_limits_without_namespaces`, which is expected to fail.
