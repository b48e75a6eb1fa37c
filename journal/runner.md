# The runner, and images of it

## The problem

A host that dies at step 150,000 must not force a restart from zero, but it did for most models. FMI's saved state cannot be trusted: only 27 of 80 public
FMUs continued with the same bits from it. So every restore was [followed by a replay from step 0](confirmed-rows.md), and a snapshot was slower than none (11.3 s against 6.7).
A model that opened its log now and then also [lost its scouts](bugs/024-unfaithful-scouts.md), and held its loop in lockstep.

A prototype showed that an image of a plain C process continues exactly for all 80. This page is about making that the product.

## What is built

A model whose probe stays *contained* lives in a **runner**: the block loop, scouts and rebinding, with no Python. Its worker drives it.

| Part | Choice | Why |
| --- | --- | --- |
| Commands | One interpreter (`native/commands.c`) serves Python's process and the runner. | PythonFMU and open models stay in Python, and two copies of the loop's checks would drift apart. |
| Start and restore | A loader that only follows a list of system calls, which Python writes. | One mechanism does both, and no vdso is mapped, which could not leave its kernel. |
| The guard | A seccomp allow-list. Calls that name a path go to the worker; any unknown call is not carried out. | A list of known-bad calls never ended. |
| Own state | Our stack and buffers lie at fixed addresses outside the image. All else is in globals. | A restored runner just begins to serve. The prototype's `setjmp` and saved registers are not needed. |
| Taking an image | The worker reads `/proc/PID/mem` between two commands. | The prototype forked a frozen copy. The worker waits either way, so that gained nothing here. |
| Libraries | Only checksums, which must match, as must the CPU's instruction sets. | The prototype stored libc with each image. An old libc on a new host is a hazard, and a mismatch only costs a replay. |
| The master | Rows after an image are saved at once. In all else it is a restored copy: it never counts as a second computation, and never judges a difference. | It is a change of a few lines, and the second computation still starts from its own step 0. |
| A late call outside | The runner is killed, and the master starts that group's copies confined from then on. | The worker does not keep the inputs that a replay needs. |

Three answers do not come from the kernel, as they must hold after a restore: the pid stays the first one, inodes are [numbered by the guard](bugs/883-inodes-follow-names.md), and the working
folder is `/proc/self/fd/902/...`. The inode matters because ld.so takes two files with one inode for one library, and a new folder reuses the old one's numbers.

### Scouts and files

| Option | Verdict |
| --- | --- |
| End the scout at any open (0.5.0) | Lockstep for the whole loop. |
| Pretend success (0.4.0) | Wrong rows in scouts: bug 24. |
| A copy of the folder for each scout | Not built. Each checkpoint would need an undo log on disk, and without reflinks the first copy costs the log's size. |
| **A view in the scout's own memory** | It is rewound with the model's pages at no further cost. It has all names and sizes, and the bytes of files up to 64 KiB. |

A scout that reads a larger file which has changed, lists a folder or opens one of the host's files is still ended.

## Measured

On five cores of a busy machine, with `journal/experiments/runner_figures.py`. [Later work](recovery-from-images.md) timed the deaths again. Every row was checked. The deaths were timed once each.

| | With images | Without | Aim |
| --- | --- | --- | --- |
| Public FMUs that continue from an image with the same bits (step 37, for 100 steps) | 100 of 106. Four are PythonFMU, and two use `/dev/shm` | | 95% |
| Of those, scouts give the real rows | 100; 96 before the view of the folder | | |
| A 1.3 ms model with seats and a log loses its host and disk at step 150,000: saving again | 5.5 s | | 7 s |
| The same beside 103 small instances; the rest of 300 had moved away | **8.0 s** | | 7 s |
| With 50 MB that change at 8 random places a step, behind 200 Mbit/s | **26.7 s** | | 10 s |
| A loop at 60 ms, 20,000 steps: no log | 6.1, 5.8, 5.4 s | 5.5, 5.4, 5.2 s | |
| With a log that is opened every 100 steps | 6.0, 5.8, 6.0 s | lockstep; not timed | twice that without |
| With that log at 100 MB (a sparse file) | 5.8, 5.8, 5.6 s | | the same |
| A host's CPU for a run of two units and ten steps | **106, 100, 102 ms** | 57, 60, 70 ms | 25 ms |
| In one process: a group's whole life; one call; one trivial step | 11 ms; 60 µs; 0.95 µs | 3.4 ms; 14 µs; 0.48 µs | |

Images also [restored on another machine](figures/power-loss-and-images.md).

**Why 50 MB misses.** Every chunk had changed, so each image went whole, within the upload share. The newest was 15,800 steps old, and replaying those took 20 s.
Sending changed pages would not help either, as all 12,800 change within seconds. Changed *words* would: they are about 25 kB a second.

## Wrong guesses

- **A stack of their own makes unset variables repeat.** Not by itself: loading had left real inode numbers on it. It is now wiped once, before step 1.
- **A scout makes no call that the guard must see once it is sealed.** Its shared memory for nudges did, and so one fork in some dozens waited for a worker that was waiting for it.
- **The kernel can write a scout's buffers.** A page that is protected for rewinding gives `EFAULT`. With no vdso that reaches every clock call, so the seal makes those itself.
- **A runner is cheaper than a worker.** Beside one it is dearer: an `exec`, libc's loading and 38 judged calls.

## Making it the default

| Question | Choice | Not taken |
| --- | --- | --- |
| A key | `images = false` stays, as an image puts a model's memory in the vault. | |
| Runs that 0.5.0 began | They stay in Python's process, so their snapshots serve. Their saved beginning tells. | Restoring such a state in a runner: later images would pass for exact, though they rest on it. |
| `/tmp` and the like | A runner finds [what a confined instance would](bugs/887-a-search-path-under-tmp-costs-images.md). | |
| Objects in the order of their addresses | The heap's gaps are used up before each call that starts a model, in every process. | Runners for `convoy reference`: it would need a probe, take four times as long a call, and check the runner no more. |

Six objects of one size, made as initialisation ends, lay in these orders:

| Size | 0.5.0's workers and reference | A runner, before | All, now |
| --- | --- | --- | --- |
| Up to 2 kB | Any. Two workers differed, so the run failed. | Falling, or rising | Rising |
| 10 to 50 kB | Rising | Rising | Rising |
| 140 to 200 kB | Rising | **Falling** | Rising |
| From 300 kB | Falling | Falling | Falling |

The third row is glibc's limit for mapping objects apart, which Python's start happens to raise. Objects that are made in later steps can still lie otherwise in a scout, or beside other units.

`journal/experiments/public_images.py` ran the FMUs in the test data of OMSimulator, libcosim, Ecos and Maestro. Of 129 files, 97 step in 0.5.0. **All 97 keep its bits, and go on from an image** with them.
Four were also killed on a fleet, and recovered from one; two of these restore their own state wrongly. The FMI cross-check was too large to fetch, and no PythonFMU model was among them. All 17 models of `exported` are contained.

The default uncovered three faults. A second probe of a contained model ran wholly in a runner, and so missed the libraries that it opens. A model that only looked into a shared path passed for contained.
And a runner's first step runs cold, which made scouts' first windows a third as long.

## Remeasured

At `94582fb2`, on four cores of a machine whose load average was 85 to 190.

| | Measured | Aim |
| --- | --- | --- |
| `bench images late`, `large` and `crowd`, once each; no unit began at step 0 | 5.0, 6.6 and 5.2 s | 7, 10 and 7 s |
| The loop with no log; the first run was the fleet's first | 4.9, 1.4, 1.7 s | |
| With a log; with one of 100 MB | 1.6, 1.5, 1.7 s; 1.7, 1.9, 1.3 s | Twice that without |
| `pure_night.py night 2 once` | 1.78, 1.78, 1.90 times | 2 |
| [Public FMUs](figures/public-fmus.md#recount-with-images) that recover from an image on a fleet | 97 of 98 | 95% |

## What is left

- Open models still live in Python. What runners cost is in [the page on drivers](driver.md).
- `logs.c` and `saver.c` can go only with Python's process.
