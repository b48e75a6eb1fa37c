# A host's trouble is no answer

**Partly stale from 0.7.0:** open models no longer have the rules for `EINTR` and short transfers, and disks are judged more plainly. See [open-models.md](open-models.md).

Most C code checks no `fclose`. If the kernel tells such a model that the disk is full, it goes on, and its rows are wrong (bug 2011).
Computing twice does not help, as both computations can share the disk. So the copy must end before the model hears of it.

## Options

A seccomp filter sees a call's arguments, and never its result. Only the last two rows were built; the others were reasoned out, and not measured.

| Way | Why not |
| --- | --- |
| Look at `errno` after each step | The next call, or the idiom around `strtod`, overwrites it. Threads and programs have their own. |
| The guard makes each write | A round trip for each, and open models have no guard. A restarted call would write twice (bug 2010). |
| Trap calls, and make them in a SIGSYS handler | A thread that blocks signals dies of it, as in `posix_spawn`. The filter outlives `execve`, and the handler does not. |
| `ptrace` | It sees everything. But a scout's rewinding lives on signals, each of which would stop it, and licence managers and Wine want `ptrace` for themselves. Tried for programs, and [taken out](bugs/2141-calls-without-libc-are-not-watched.md), as it changes what they see. |
| Patch each `syscall` instruction of libc | It depends on how one libc was compiled, and the call's number is gone by then. |
| Look at the free space before rows leave | It misses a disk that fills and empties between two looks, quotas, and every other error. Kept as a second line for open models, with [a thread that keeps looking](bugs/2141-calls-without-libc-are-not-watched.md#looking-at-the-disk-from-outside). |
| **Replace libc's functions** | Taken. It misses programs, Wine, and calls that pass libc by (bug 2141). |

`native/libc_calls.c` writes a jump at the start of each function, as stdio and malloc call them directly.
At first its `execve` preloaded the same code into each program, and so into Wine. That gave wrong rows with no fault, and was taken out (bug 2450).
`native/trouble.c` judges the results. It ends the instance by a signal that names the error, and the caller never returns: a forked child that merely exited would be an answer too.
Probes are watched as well, and are tried again.

## What counts

| Result | Verdict |
| --- | --- |
| `ENOSPC`, `EDQUOT`, or a short write to a plain file | The host's. The run stalls with the reason if no other host takes it. |
| The same, for what a model prints | The model is told that all was written. It cannot read that back, and a talkative model should not stall. |
| `EIO`, `ESTALE`, `EUCLEAN`, `EMFILE`, `ENFILE`, `ENOMEM`; `EFBIG` under a limit | The host's. So a model that leaks all its descriptors stalls, where it used to fail or even finish (bug 2452). |
| A short read | The next byte is read too, as a bad block ends a read with no error. |
| `ENOMEM` for more than the machine's memory and swap | An answer. No wait would help, and a wild parameter should fail its run. |
| `ENOMEM` of `brk`, of a thread's arena or of `mremap` in place | An answer, as malloc then tries another way. |
| An error in reading or writing a device, `/proc` or `/sys` | An answer: `/dev/full` and terminals give these on any host. |
| `EROFS` | The host's in a runner, or on an open file. A confined instance gets it for the host's files, so there the second line looks at the disk. |
| `EINTR` | The call is made again, with the time that is left. signal(7) lists the calls that a mere pause interrupts. An open model gets it if one of its handlers has run (bug 2453). |
| A short transfer on a blocking pipe or stream socket | The host's, if the process was paused and the model leaves the rest unmoved. Moving the rest gave wrong rows (bug 2809). |
| SIGBUS, with the disk full | The host's: a mapped file found no room. |

## Cost

In a runner on tmpfs, the best of five on one core of a busy machine: a step with one `pwrite` took 0.89 µs in 7361b0ec and takes 0.94 µs.
One that writes and reads a scratch file took 178 µs and takes 199 µs. The smallest image grew from 292 to 356 KiB, as libc's changed pages are in it.
An open model that could use files stalls while its disk has under 1 MiB free, even if it writes nothing.
