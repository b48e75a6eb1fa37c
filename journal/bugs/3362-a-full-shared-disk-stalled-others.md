# 3362: A full shared disk stalled open models that never used it (by design)

**A rule from 0.7.0:** every open model waits while a disk that it may write is full. See [two copies, and few watchers](../open-models.md). The rest describes 0.6.0.

**How it showed.** Another program kept trying to append to its log on a full disk in `shared_paths`. A model that only imports `system` stalled. Found by a tester of the fixes of 2141, 2424 and 2809.

**Cause.** Anyone's change counted as the instance's.

**Fix.** It counts only if the instance could have written unseen: it has had a child, as Wine is, or the kernel has counted writes that libc has not. If either is unknown, it could have.

**Cost.** A counter for each write.

**Limit.** An instance that has had any child, even one of Convoy's own, still waits while that disk is full and keeps changing. A failed write leaves only a time, and not its author.
[Tracing the programs](2141-calls-without-libc-are-not-watched.md) changed what they saw, so waiting is the only safe thing.

**Tests.** `test_a_full_shared_disk_that_changes_stalls_no_model_that_started_no_program` and `test_but_it_ends_one_that_writes_without_libc`. For the limit, `test_it_spares_one_whose_program_never_used_that_disk` is expected to fail.
`test_a_full_shared_disk_ends_no_instance_whose_program_never_used_it` shows the limit, and is expected to fail.
