# 2141: A host's trouble can reach a model's programs, a Windows model, or a call that passes libc by (fixed)

**Closed in 0.7.0** by [two copies, and few watchers](../open-models.md). The rest describes 0.6.0.

**How it shows.** An open model writes a file by its own `syscall` instruction, while the disk is full for a moment. It goes on with a wrong value. Found while fixing 2011.

**Cause.** [The watch](../hosts-trouble.md) lies in libc's functions, on x86-64. Go, static and 32-bit programs and the dynamic loader have calls of their own. Nor is a refused thread or process seen, as under a limit on their number.
Since [2450](2450-the-preload-broke-programs.md), no program that a model starts is watched, with libc or without, and nor is Wine. They fare as in 7361b0ec, but for the look at the disk below.

**Fixed.** A full disk that is [seen from outside](#looking-at-the-disk-from-outside) ends the copy before its rows leave. That is certain if the disk is still full then, or if the model frees it through libc.

**Open.** A spell of some milliseconds that another process ends, a request for more than is free, quotas, other errors, and pauses. The second computation then differs, unless it meets the same trouble in the same step.

**Tests.** `test_full_disks.py`, and `test_trouble_fleet.py`, where those marked `MISSED` are expected to fail. The Windows model's was a race while the model freed the disk in its next step. Now only the next copy frees it. Any further attempt must pass `test_a_program_does_as_it_would_elsewhere`.

## A tracer, which we took out again

Commit 4e0540d4 has it. Each instance that could start a program got a small process of 318 lines of C. libc's `execve` asked it to attach, through a shared page, as a child may have closed every descriptor by then.
It followed all descendants with `PTRACE_SYSCALL`, and judged their calls and SIGBUS by the rules of `trouble.c`. It also traced an instance whose libraries held a `syscall` instruction after a call's number: 8 of 479 system libraries do.
It let go of a process that asked to be traced or read its own `status`, as leak checkers and licence checks do.

It caught a full disk for a shell, a mapping, a 32-bit program, a bare `syscall` and a Windows model. Within the hour, a tester showed these, all with no fault at all:

| Bug | What a sound model got |
| --- | --- |
| [2800](2800-the-tracer-cut-calls-short.md) | Short writes and receives, and a finished run with wrong rows. |
| [2801](2801-the-tracer-restarted-timeouts.md) | Timeouts that began anew, with the same result. |
| [2805](2805-the-tracer-made-a-sound-model-hang.md) | A run of 8 s failed as hung. |
| [2807](2807-a-programs-own-sigbus-was-called-a-full-disk.md) | A stall for a disk that was not full. |

Our wrong guess was that a tracer which changes no register changes nothing. But the kernel drops an ignored signal only if its target is not traced; see BUGS in ptrace(2).
So each child that ends wakes its parent's call, and the tracer would have to finish every blocking call of Linux as the kernel would have. Both computations agree on such rows, so nothing catches them. The old bug needs a fault, and nearly always fails its run.

It was slow too. In one measurement each, at a load of 60 on 32 cores, a call of `dd bs=1` went from 0.5 µs to between 25 and 140 µs, and `system("/bin/true")` from 2 or 3 ms to between 5 and 13 ms.

| Variant | Why not |
| --- | --- |
| A seccomp filter that stops only some calls | The program is still traced, so ignored signals still wake it. `read` and `write` are most calls, and must stop. |
| Trace every open instance, and leave its libc alone | The same faults, for more models. |
| A thread of the instance as the tracer | The model's own `wait` would get the stops. |

## Looking at the disk from outside

This cannot change what a program sees. A worker already looks after each block, so we tried a thread that looks all the time, outside the product. A shell filled a tmpfs of 64 MiB, failed to write a file, and ran `rm`, 40 times for each period.

| Period | Seen | The thread's share of a core |
| --- | --- | --- |
| 1 ms | 40 | 5.6 % |
| 10 ms | 40 | 1.4 % |
| 100 ms | 6 | 0.1 % |

So each instance that has a process of its own now has such a thread, in workers, probes and the reference. It looks at its own folder, its shared paths and what is mounted in them.
It waits for as long as a writer of 4 GB/s would need to fill the fullest, from 1 to 100 ms. The instance also looks before each answer, and before its model deletes, renames or truncates a file through libc.
That last look is for the worst case: a model whose program fills the disk, and which then tidies up, does so in both computations.

A full disk counts only if something under that path has changed since the model was loaded. Otherwise a model that reads tables from a disk that stays full would stall for good.
Bugs 3360, 3362, 3363, 3366 and 3492 have since refined these rules. The older rule for the host's `data`, which needs 1 MiB free at each answer, stands.

Measured on a fleet with 3 crowded cores, and 3 MiB free in `data`:

| Trial | Before | Now |
| --- | --- | --- |
| Another process fills the disk for 1 ms, while a shell writes in each step: copies ended | 0 of 8 | 6 of 8 |
| The same, for 6 ms | 1 of 8 | 5 of 8 |
| A model that never writes, under 50 spells of 5 ms | One rebuild, right rows | The same |

All those runs finished, before too, so the first two rows show only what is seen. Our guess from the prototype, that a look each millisecond sees every such spell, was wrong on crowded cores.

**Cost.** A thread for each such instance, and a `statfs` of each path for each look, which on NFS is a round trip. A shared path that hangs now holds up the answers of a model that does not use it.
A model whose program only reads a full shared folder stalls while others keep changing that folder. A failed attempt to create the first file changes nothing, and is missed.

## Pauses

A pause of the host also reaches what is not watched: a program's `epoll_wait` gives `EINTR`. `test_a_paused_wait_of_a_program_goes_on` is expected to fail.
[2809](2809-a-pause-cut-a-transfer-short.md) counts pauses, so any paused copy that has a program could be ended. We did not build that: nothing shows whether the program coped, as nearly all do.
Each pause would cost every Windows model a replay from step 0, and a host that is throttled by pauses would never finish one.
