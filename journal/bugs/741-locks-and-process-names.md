# 741: instances can notice each other by a lock on a host's file, or by process names

**From 0.7.0** a host refuses a build whose probe does either, until it has `host_seats`; see [why](../open-models.md#locks-and-the-list-of-processes-741). The rest of it is bug 4026.

**Fixed for a model's own calls, and open for its programs.** Found by reading, when instances got [namespaces](../own-namespaces.md). 0.5.0 had it too.

**Cause.** `flock` needs only to read a file, and all instances read the same host. They also share its list of processes, so `pgrep` finds another's solver, and before Linux 6.12 `pkill` ends it.
Before Linux 5.19 they share the host's named pipes, and before 7.1 a socket file that a service binds outside `/run` and `/tmp` after they have started.

| Considered, and not built | Why not |
| --- | --- |
| An overlay over the host's files, which would have inodes of its own | An ordinary user can make none over a folder that holds other mounts. |
| A PID namespace | Only children enter one, so the model would have to run in a further process, with a `/proc` of its own. |

**Fix.** The watch over a [host's trouble](../hosts-trouble.md) sees a model's calls of libc, so `native/neighbours.c` mends the list there.

- A listing of `/proc` leaves out the processes of other instances. The host's own daemons stay in sight.

| Also considered | Why not |
| --- | --- |
| Grant every such lock | A script that locks its own file, so as to run only once, would race with itself. |
| Stop `flock` with seccomp, as sockets are | A timer could then interrupt any lock, as in bug 343, and `network = "own"` has no filter. |
| The same for programs, by `ptrace` | It was drafted, but the tracer that it needed was taken out before it could be tried. |
| A new `/proc` with `hidepid` | Only root can mount one without a PID namespace. |

**Tried and undone: private locks.** A `flock` on a file that the instance could only read took a shared lock, and kept its meaning within the instance by read locks on two far bytes. That gave wrong rows with no fault (bug 2983).

**What remains.** Instances share such locks. A model's programs, such as `pgrep` and Wine, share the list. Old kernels leave them pipes and socket files, which only Landlock can close. A model can also still ask about others' read locks, with `F_GETLK` or `/proc/locks`, or try every pid.
The lock and the programs' list have tests, which are expected to fail.

**Tests.** `test_a_lock_on_a_file_of_the_host_is_the_instances_own` and the two after it, in `tests/host/sandbox/test_fixed_paths.py`.
