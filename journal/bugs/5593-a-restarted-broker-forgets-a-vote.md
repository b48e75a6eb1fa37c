# 5593: A broker that restarts forgets which host was outvoted (fixed)

**Found** by a tester of the fix of 5330, with 5592.

**How it showed.** Brokers restart while one of two sound hosts is down, and an outvoted host is alone for a moment. New runs finished with its rows until both sound hosts were back.

**Cause.** The last majority was kept only in each broker's memory.

**Fix.** The directory keeps [which rows two hosts have given](../disputed-probes.md), and those win a tie. It costs one small entry for each build.

**Test.** `test_one_that_was_outvoted_yields_also_after_the_brokers_restart`.
