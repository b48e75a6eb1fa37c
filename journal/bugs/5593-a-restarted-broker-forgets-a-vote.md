# 5593: A broker that restarts forgets which host was outvoted (open)

**Found** by a tester of the fix of 5330, with 5592.

**How it shows.** Brokers restart while one of two sound hosts is down, and an outvoted host is alone for a moment. New runs finish with its rows until both sound hosts are back.

**Cause.** The last majority is kept only in each broker's memory.

**Fix.** None yet. The directory could keep it beside a model's versions, which needs a new entry.

**Test.** `test_one_that_was_outvoted_yields_also_after_the_brokers_restart`, which is expected to fail.
