# 701: without namespaces, a model was not the creator of its own segment

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). No key is replaced any more.
`tests/host/sandbox/test_fixed_paths.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** `shmctl(IPC_STAT)` gave another `shm_cpid` and key than the model's. One that fills its segment only if `shm_cpid == getpid()` finished with 0 for 7.
0.4.0 and a host with namespaces give 7, and the usual test, `IPC_EXCL`, is right. Found by a tester (a model) of the loader. The fix of bug 590 caused it, before any release.

**Cause.** `fmi/keys.py` makes the call in the switchboard's process, under a random key.

**Fix.** The switchboard notes for which process it made each segment. A model's `shmctl` asks it after an `IPC_STAT` or a `SHM_STAT`, by a `shmget` of an impossible size, and puts the answer in `shm_cpid`.

**Cost.** Each `IPC_STAT` of a segment makes one more call, which goes through the switchboard where namespaces are refused.

**What remains.** The key in `IPC_STAT`, a field that POSIX does not have and glibc calls `__key`. And the creator that a program sees which the model has started, as it has libc's own `shmctl`.
Watching `shmctl` would mend both. It was not built: a signal could then interrupt a program that polls `shm_nattch`, as in bug 343, and the switchboard would have to write to its memory.

**Tests.** In `tests/host/sandbox/test_system_v_keys.py`: `test_the_creator_of_a_segment_is_the_model`, and `test_a_segment_keeps_its_creator`, which also fails without the fix.
A tester (a model) found that the first fix missed `SHM_STAT`, and that this test made too few segments for any to be forgotten.
`test_a_segment_shows_the_key_that_it_was_given` is expected to fail.
