# 2111: restored brokers show an older state until they have read the archive

**Open.** Found by a review of the archive's design.

**How it showed.** For some seconds after an override, or while the archive is away, a finished run shows as under way, or as `cancelled` if somebody cancels it. Newer batches are unknown, so a name or `last` gives an older one. All of it is put right once the archive is read.

**Cause.** The brokers serve their backup's state at once.

**What was weighed.** Serving nothing until every archive is read would let a dead archive stop the whole cluster, as any batch of the backup may have an end there. It was not built.

**Tests.** `test_a_finished_run_is_never_shown_as_cancelled_while_restored_brokers_lack_the_archive` in `tests/broker/archive/test_restored_brokers.py` is expected to fail.
