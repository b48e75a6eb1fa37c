# 701: without namespaces, a model is not the creator of its own segment (open)

**How it shows.** `shmctl(IPC_STAT)` gives another `shm_cpid` and key than the model's. One that fills its segment only if `shm_cpid == getpid()` finishes with 0 for 7.
0.4.0 and a host with namespaces give 7, and the usual test, `IPC_EXCL`, is right. Found by a tester (a model) of the loader. The fix of bug 590 caused it, before any release.

**Cause.** `fmi/keys.py` makes the call in the switchboard's process, under a random key.

**Why it is open.** No fix was tried. The kernel records the caller, so the model itself would have to make the call, or `shmctl` would have to be watched too.

**Test.** `test_the_creator_of_a_segment_is_the_model` in `tests/host/test_system_v_keys.py`, which is expected to fail.
