# Open models: two copies, and few watchers

Until 0.6.0 an open model's two computations could share a host and a moment. So [watchers](hosts-trouble.md) had to keep every trouble from it: they counted pauses, followed
short transfers, stood in for signal handlers, and compared files' change times. Each was a guess about what a model had meant, and each changed what some sound model saw (2808, 3060 to 3062, 3361, 3490, 4023).
They still missed programs, Wine and calls without libc (2141, 2456).

Now no row is saved until two copies have given it, on two machines or seconds apart. Brief trouble hits one of them, and a third decides. What is left to do here is to stop trouble that lasts, as that could hit all three.

## What went, and what stayed

| Mechanism | Now | Why |
| --- | --- | --- |
| Counting pauses, and following cut transfers | Deleted | Outvoted. |
| Repeating a call after `EINTR`, and our `sigaction`, `sigtimedwait`, `epoll_wait`, `connect`, `send` and `recv` | Deleted for open models | Outvoted. A runner still repeats, as its calls wait for its guard. |
| Change times, counts of writes, and signs of a child | Deleted | They guessed whether an instance had used a full disk. A failed `creat` changes no time (4021). |
| Ending an instance whose call meets `ENOSPC`, `EMFILE`, `ENOMEM` or `EIO` | Stays | A host's limit lasts. An error under a limit that is lower than at the instance's start is the model's own (4024). |
| Looking at the disks | Stays, with one question: are blocks or inodes left? | It counts as `df` does. Root's figure on ext4 includes blocks that nobody can use (4020). |

**The price of not guessing.** Every open model that may write to a full disk now waits, even one that never would (3362). The status names the full disk.
We found no way to see a program's failed `creat` from outside: it leaves no event and no time.

**When to look.** The plan was one look before each answer. But a program that needs more than is free, and then deletes its file, does so in every copy on that disk, and the vote agrees on a wrong row.
`experiments/open_models_cost.py` runs such a program for one step, on a tmpfs of 64 MiB:

| Looks | Seen, of 20 |
| --- | --- |
| 0.6.0: a thread, every 100 ms until it has seen a child | 0 |
| Before each answer, and before the model's own deletions | 0 |
| **Those, and a thread every 5 to 100 ms, by the room that is left** | 20 |

So the thread stays, and ends the instance at once. It is no proof: a quota does not show. A program that asks for too much in one `fallocate` never fills the disk, and is [judged apart](bugs/5332-a-programs-refused-fallocate.md).
Our first count was 20 of 20 for all three, as it matched the words that `head` itself had printed.

**Cost.** None that shows on crowded cores. In `convoy reference`, 60,000 steps of one writing unit took 3.2 to 4.1 s before and 3.3 to 3.9 s after. For 20,000 steps of two, it was 2.6 to 3.1 s and 2.6 to 3.2 s. Each ran three times, alternately.

## Which hosts share their trouble

`Offer.surroundings` has a digest of the kernel's boot id and the supplier's name. The boot id is random, and the same in all containers of a machine. A local disk needs no id of its own.
For a network disk we thought of the file server's name, but a broker could test guesses against its digest. A file system's id is the same on all machines made from one image. So all disks that are not local count as one, which costs only seconds between copies.

## Servers (821)

With `network = "own"` and no `forward`, nothing was watched. The watch is a seccomp filter, and a timer can interrupt a call that waits in it (343).

| Option | Outcome |
| --- | --- |
| Watch those runs too | A sound model with a quick timer gets `EINTR` in both copies, and so wrong rows. |
| Watch the runs of those that open no server in their probe | The timer can hide the very `bind` that would tell. |
| Capture refused packets | It was tried before, and Unix sockets leave none. |
| **Watch one more life of the probe, and discard its rows** | Taken. Its owner lists each server as forwarded or as `absent`. |

An earlier try refused a sound model whose solver answers datagrams. Its replies went to a port that the kernel had chosen, and looked like calls. Such a datagram from an instance that serves is now its own.
Since [4025](bugs/4025-a-server-that-no-probe-calls.md), runs note the model's own calls without the filter. Only its programs' later calls are still missed.

## Locks and the list of processes (741)

Two copies now run at once, so a model that locks a file of the host's would meet its own twin. Imitating private locks gave wrong rows (2983).
A PID namespace takes two more processes for each instance, hides the host's licence daemons, and changes every pid by which a host watches and ends its workers.
So Convoy refuses. The probe's filter also stops `getdents64` and exclusive `flock`s. If a program lists `/proc`, or the lock is on a read-only mount, the build is offered only once its policy has `host_seats`.
Runs have no such stops, so they cost nothing and interrupt nothing. The reference has no probe, and nor is a deed seen that only a run does (4026).

## Each unit's CPU (3610)

| Option | Why not |
| --- | --- |
| The probe's cost of a step | Parameters and inputs change it. |
| The agent's look at which unit is running, twice a second | Short runs get no sample, and a sleeping model is billed. |
| Time every call | Two system calls, where a small model's whole step takes 160 ns. |
| **Time a unit's first 256 calls, and then one in 256** | Taken. |

The times lie in the page that the agent already reads, and only divide the group's measured CPU. Scouts' CPU is divided likewise.
With four small units in a process, the best of nine rounds went from 159, 158 and 174 ns a step to 162, 166 and 184 ns, in three alternating tries.

## pyelftools

It would replace about half of `package/elf.py`, and cannot edit symbols. Reading the symbols and their versions took it 196 ms for libc and 305 ms for libstdc++, where ours takes 9 and 10 ms.
Its import takes another 56 ms. Workers read symbols as they start, so ours stays.
