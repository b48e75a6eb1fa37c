# Fixed paths and shared processes

Since 0.6.0, [namespaces](own-namespaces.md) replace the first of these decisions.

Two decisions, behind bugs [16](bugs/016-units-shared-a-process.md) and [17](bugs/017-fixed-paths.md). Figures are from three cores of a busy
virtual machine, one run each unless a range is given.

## Keeping an instance's files to itself

| Option | Outcome |
| --- | --- |
| Interpose `open` | Misses `fopen` and `mkstemp`, which call it inside libc. |
| Landlock alone | Needs no rights, and refuses the write. But the model then fails, and `chmod` gets through. It is the fallback. |
| An overlay on the real `/tmp` | Not built. A stale lock from outside would still show, and its upper folder may not lie in `/tmp`, as a fleet's often does. |
| **A mount namespace: empty temporary folders, and all else read-only** | 2.5 to 3.6 ms for each process. The model runs, and has its file to itself. |

- Whether namespaces work is tried in another process (33 ms, once for an agent's workers). Ubuntu grants the namespace and then refuses the
  mounts, and a process cannot go back. Once they are known to work, a failure ends the worker: it never runs unconfined by accident.
- `/tmp` lies in the worker's folder and not in memory, so a large spool costs what it did.
- Two places outside a worker's folder stay writable: the unpacked original, so that it can be mended, and `transit`, for snapshots. No model
  is told of either, and both are read only with their checksums.
- Python's own folders, and those on `PATH` and `LD_LIBRARY_PATH`, are bound back if they lie in `/tmp`.

## Units that may not share a process

A loop of two such units of one supplier, 60 ms from the brokers:

| Option | 2,000 steps | 100,000 steps |
| --- | --- | --- |
| Share a process all the same (wrong rows) | 0.06 s | 0.24 s |
| A group each, with scouts (a prototype) | 1.7 s | |
| A group each, without (the same prototype) | 121 s | |
| **One group, and a child of its worker for each unit** | 0.9 s | 11.5 s |

The last row computes every step twice, as runs now do, so a unit's step costs about 30 µs. Models that may share took 0.28 and 0.65 s then.

A scout is a copy of one process, so such a group has none. A loop of one supplier needs none. In a loop of several that all allow scouts, the plan
therefore gives each such unit a group. Otherwise it does not, as that would cost a loop with declared delays its speed.

The host decides by its own scan, whatever the plan says. So a stale offer, or a plan that an earlier release stored, can cost speed but no
right answer. The exchange is written in Python, over a socket, with one process running at a time: progress, blame and the order of
failures stay as they were. Forwarding each FMI call from the native loop would be quicker, but needs every call's arguments marshalled.

Of 47 public FMUs that load, 17 may share. Those from Dymola, OpenModelica and Hopsan import file calls. Of the examples' models only
`bms_logging` and the Python one may not.

## Which units share a process

Each unit behaves as it would in a process of its own. One supplier's units in a feedback loop share a process only if their
libraries import nothing by which one could reach another. Mathematics, memory, texts, printing, the clock, `rand()` and the plain parts
of the C++ runtime are harmless. Each such unit has its own copy of its library, with its globals and C++ singletons, and its own
floating-point modes and flags, `errno`, and sequences of `rand()`, `random()` and `drand48()`.

Any other model gets a process for each unit, in `convoy reference` too: one that opens files, brings or loads libraries, starts
threads or programs, may make system calls without libc, has initial-exec thread-local data, or is made by PythonFMU.
`convoy check` names those units, and `convoy host check` gives the reason.
Their signals stay on their host, at about 30 µs each time that such a unit takes a step. In a loop of several suppliers that all allow
scouts, each is a group of its own instead, which has its own scout.

PythonFMU models run in Convoy's own interpreter, so the packages that they need must be installed beside it.
