# An instance's own files

The hard links below let writes through, and [have been replaced by copies](bugs/013-hard-links.md). [A scout no longer gets made-up answers](bugs/024-unfaithful-scouts.md).

## The problem

All instances of a model shared its unpacked folder. A model that wrote into `resources/` made the next run finish with
7,000 of 7,001 rows wrong, and that run could be another customer's. The units of a worker also shared a working folder,
and all workers shared `HOME` and `TMPDIR`. Checksums were read only when the agent started, so a flipped bit in a library
gave wrong finished runs, and `host check` passed because it looked at a fresh copy.

The answer has to hold for root and for other users, without user namespaces or reflinks, and for a 500 MB FMU.

## Options

| Option | Verdict |
| --- | --- |
| Copy the tree | Right everywhere. Measured below. 100 instances of a 500 MB model would take 50 GB of disk and page cache. |
| Read-only files | Root ignores the mode, and for others a model that writes would fail, where it works under FMPy. Not built. |
| An overlay mount | Needs root or user namespaces, so a second mechanism would be needed anyway. Not built. |
| Intercept `open` in libc | Misses raw system calls and static helper programs. Not built. |
| A seccomp supervisor that copies on open | Prevents the write, but must resolve paths as the kernel does, and puts a process on the path of every `open`. Not built. |
| **Copy small files, hard-link large ones, and check before a result leaves** | Chosen. One mechanism, no privileges, and the same check covers damage. |

The chosen one does not prevent a write to a linked file. It makes the write harmless: Linux changes a file's time before
its content, for `write` and for a shared mapping's first fault alike, and every pristine file has one fixed old time.
So a worker that finds the time unchanged after computing a row knows that the row came from pristine files. Otherwise it
ends, the file is unpacked again, and a mark makes later instances copy it, as an overlay would. The probe usually sets that
mark, so no run is rebuilt. After three marks all data files are copied, which bounds the rebuilds.

Symbolic links would leave `ctime` usable as a sign of change. They lost because `realpath` leads a model back to the shared folder.

## Numbers

Median of 7 (copies: 3), ext4, warm cache, a machine that was a third busy. Laying out includes hashing every byte.

| Resources | Lay out | Plain copy, unverified | Check, for each answer |
| --- | --- | --- | --- |
| none | 0.5 ms | 0.5 ms | 6 µs |
| one file of 20 MB | 2.2 ms | 6.8 ms | 6 µs |
| 10 files of 50 MB | 35 ms | 179 ms | 28 µs |
| 5,000 files of 100 kB | 254 ms | 895 ms | 16 ms |

We expected hashing 500 MB at each start to be too dear, and planned to trust a recent verdict. At 35 ms that window of doubt was
not worth having. The last row is the weak case. A model with over 100 files therefore has up to 32 MB of its smallest copied,
which leaves few links in a usual Python package tree, though not in that row.

That check came to 22 ms an answer on a busy machine, more than most round trips between steps can spare.

| Option | Verdict |
| --- | --- |
| inotify on the shared files | Not built. It tells of a write after the content has changed, and never of one through a mapping. |
| inotify on the instance's own folders, to check only what it reads | Not built. It merges like events and drops all once 16,384 wait, so it cannot say which files are still mapped. A user has 128 instances. |
| Copy all but the 100 largest | Not built. It trades the time for 490 MB of disk an instance. |
| Leases in the worker | Not built. A model that writes would wait 45 s for its own process, or be interrupted by a signal. |
| **Leases in a helper process** | Chosen. The kernel holds a writer until the helper has named the file, so the order that the check rests on stays. |

With 4,666 links a check now takes 10 µs, the first 100 ms, and the helper 5 MB. A named file is checked the old way from then on, and
all are whenever the helper is not asleep, since a stopped one loses its leases after 45 s without a word. Leases do not cover `chmod`
or `utime`, which change no content. Where a file system has no leases, the old cost remains.

Switching the working folder costs about 0.4 µs for each step of a unit that shares its worker, twice our guess. A worker
with one unit pays nothing, and scouts skip the system call. Telling from a library's imports that it cannot reach a file
would save it, but a wrong guess would be a wrong result.

## Libraries that a model brings

Each further unit used to get a loader namespace, and glibc has about ten, so 16 such units failed as they started. As
each unit now has a tree, its copies are edited instead: a taken library name is replaced by another of the same length
wherever it is spelt out. Namespaces remain for names that are put together at run time, for the first eight such units.
`drand48`, which needed one too, is now swapped with `seed48`.

## Scouts of a model that logs

The seal still lets no new system call reach the kernel. Opening for writing, writing and closing are answered in the scout's
own signal handler or by the filter, as if they had worked. Reading still ends the scout, so a model cannot learn that its
write went nowhere. Should a pretended answer change a row, the comparison with the real unit sees it. A loop with a logging
model took 1.9 s, and 2.0 s without the log.

## An instance's files in full

Each instance starts in a new folder in the host's `data`, which is deleted when it ends. Its path differs with how it is run, so use `resources`, `HOME` and `TMPDIR`.

| It has its own | Which starts as |
| --- | --- |
| `resources`, `binaries` and the rest of the FMU | The archive's files, all writable and executable, without `sources`, `documentation` and binaries for Windows and macOS. |
| working folder and `TMPDIR` | Empty. |
| `HOME` | Empty, or a copy of the folder that the agent's `CONVOY_MODEL_HOME` names. Put licence files there. |
| `/tmp`, `/var/tmp` and `/run` | Empty. `rename` and `link` work between these and the folders above. |
| `/dev/shm` and System V IPC | Empty. With `/dev/shm` in `shared_paths`, both are the host's. |

It can read the host's other files. It can write, or use a socket file such as sssd's, only in its model's [`shared_paths`](../docs/supplier.md#policy).
Without Landlock (Linux 5.19), it does not see what is mounted after it has started, as by an automounter.

Programs that an instance starts are killed when its process ends, unless they change their user or reset their limit on file locks.

Every file is a copy, whose checksum is verified as the instance starts. A damaged original is unpacked again. Unless the host's `data` has reflinks, as on XFS and Btrfs,
allow disk and page cache for a model's unpacked size for each instance.
