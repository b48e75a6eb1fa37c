# 590. Without namespaces, a run can finish on what another has left (open)

**How it shows.** What is left of [17](017-fixed-paths.md). A model stores its gain unless one is stored already. A run with gain 2 then finishes with an earlier run's 7,
and its second computation agrees. With Landlock alone, as in most containers, that takes System V memory under a fixed key. Without Landlock, a file in `/tmp` will do.
Found by an audit (a model) of the manual, which admitted both, though no known issue did.

**Cause.** Only a namespace gives an instance its own `/tmp` and IPC. Landlock can refuse a write to a file, and knows nothing of System V IPC.

**Not tried.** Both of these would refuse sound models, on machines where they run today:

| Option | What it would refuse |
| --- | --- |
| Offer no model that calls on the system | 30 of 47 [public FMUs](../confinement.md), which import such calls whether or not they use a fixed path. |
| Refuse `shmget` with a key, by seccomp | A model or licence library that uses it harmlessly. It does nothing for files. |

`convoy host check` says what a machine does not enforce.

**Test.** Both cases of `test_without_namespaces_no_run_finishes_on_what_another_has_left` in `tests/host/test_fixed_paths.py` are expected to fail.
