# 590. Without namespaces, a run can finish on what another has left

**Fixed in 0.6.0** by [namespaces](../own-namespaces.md). Where those are refused, so is the model, unless its owner answers for it.
`tests/host/sandbox/test_fixed_paths.py` replaces the tests named below. The rest describes 0.5.0.

**How it showed.** What was left of [17](017-fixed-paths.md). A model stores its gain unless one is stored already. A run with gain 2 then finished with an earlier run's 7,
and its second computation agreed. With Landlock alone, as in most containers, that took System V memory under a fixed key. Without Landlock, a file in `/tmp` will do.
Found by an audit (a model) of the manual, which admitted both, though no known issue did.

**Cause.** Only a namespace gave an instance its own `/tmp` and IPC. Landlock can refuse a write to a file, and knows nothing of System V IPC.

**Fix, for System V IPC.** Where namespaces are refused, the filter that watches an instance's ports also stops `shmget`, `semget` and `msgget` with a key. The switchboard makes the
call under a random key that only this instance has (`fmi/keys.py`), and removes the object when the instance ends. So a model meets what it would in a namespace, and shares IPC by the
same rule: with `/dev/shm` in `shared_paths`. To refuse the call would have stopped sound models, or sent them down a fallback with other bits.

**Cost.** Such a call goes through another process, as `bind` does. In a program that the model starts, a signal whose handler lacks `SA_RESTART` can interrupt it.
A probe or a reference that is killed leaves its objects behind, though no run can find them. None of 118 public FMUs imports these calls.

**What failed.** At first only the nursery knew the objects. It always ends by `SIGKILL`, so each restart of a host left some, towards the kernel's limit of 4,096.
Each now has a file in the host's `work`, by which the agent removes it.

**What remains.** Files, where there is no Landlock either. System V IPC, where seccomp's notifications are refused too. `convoy host check` says so.

| Tried for files | Outcome |
| --- | --- |
| Have the switchboard judge each `open` for writing (a prototype) | It breaks sound programs. In one with a timer of 10 ms, 1, 5 and 2 of 20,000 `fopen`s failed, and none without it. Each took 31 µs in place of 3.4. Programs open files far more often than they bind ports. |
| Judge them only in a probe (on paper) | It misses a model that writes with other parameters, as the test's does. |
| Offer no model that calls on the system (on paper) | It refuses 30 of 47 [public FMUs](../confinement.md), whether or not they use a fixed path. |

**Tests.** `tests/host/sandbox/test_system_v_keys.py`, and `test_without_namespaces_no_run_finishes_on_what_another_has_left` in `tests/host/sandbox/test_fixed_paths.py`, two of whose three cases are expected to fail.
