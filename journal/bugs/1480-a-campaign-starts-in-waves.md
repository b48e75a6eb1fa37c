# 1480: A campaign's runs start in waves

**Fixed.** In [a `campaign` on 256 cores](../figures/at-full-size.md#campaign), the runs under way fell from 5,200 to 2,040 over 170 s, while 93,000 waited. For half a minute, 3 started a second and 30 ended.
The pace fell from 22 runs' worth of steps a second to 13.5. Then 2,000 more were let in within a minute, and it began again. Nothing was lost.

**Likely cause.** A host that is short of CPU grants nothing while its copies keep ending (`Starts.allow`). Runs in lockstep get quicker as they get fewer, so the host stays short until most have gone.
Queued runs did say that they waited for the two busiest suppliers.

**Fix.** From the first run on, a host keeps only [enough copies](../starts-and-shares.md#enough-copies), and changes that number slowly.

**Test.** `test_a_large_batch_or_many_short_runs_keep_a_level_few_under_way`. The waves themselves were seen only on 256 cores.
