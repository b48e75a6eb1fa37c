# 741: instances can notice each other by a lock on a host's file, or by process names

**Open.** Found by reading, when instances got [namespaces](../own-namespaces.md). 0.5.0 had it too.

**Cause.** `flock` needs only to read a file, and all instances read the same host. They also share its list of processes, so `pgrep` finds another's solver, and before Linux 6.12 `pkill` ends it.
Before Linux 5.19 they share the host's named pipes, and before 7.1 a socket file that a service binds outside `/run` and `/tmp` after they have started.

| Considered, and not built | Why not |
| --- | --- |
| An overlay over the host's files, which would have inodes of its own | An ordinary user can make none over a folder that holds other mounts. |
| A PID namespace | Only children enter one, so the model would have to run in a further process, with a `/proc` of its own. |

**Test.** `test_a_lock_on_a_file_of_the_host_is_the_instances_own` in `tests/host/sandbox/test_fixed_paths.py`, expected to fail.
