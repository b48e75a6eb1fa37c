# 5341: A chain of 1,000 units crawled

**Found** by a tester of the system's limits.

**How it showed.** 3,000 steps of a chain of 250 units took 20 s. One of 1,000 was at step 100 after 204 s, and had taken 166 s of its broker's CPU.

**Cause.** A unit can always take one step more than its producer. Each was fed that step at every tick and after each of its own answers, so a thousand
one-step blocks were always under way, and the one large block waited behind them at every hop. And each answer had the master look at all groups for rows to save, which was half the broker's CPU.

**Fix.** A run of many groups feeds small blocks rarely, and passes its largest on at once. Rows are written only once the last group has them. See [the options](../long-chains.md).

**Cost.** Such a run saves less often: every 6 s with 1,000 groups.

**Test.** `tests/master/test_long_chains.py`. The tester's chain now takes 66 s, of which 17 are its start and 20 its round trips, and 29 s of CPU.
