# Recovery from images

What this says of clocks and `rdtsc` is outdated: see [the run's clock](the-runs-clock.md).

[The runner](runner.md) made images exact, and let a run save on from one with no audit. This page is about keeping that safe, and making it quick.

## What a restored instance can learn

An image holds the process, but not its host. Bug 884 was a clock that went back. We went through the guard's allow-list for all else that a model can read.

| It reads | After a restore |
| --- | --- |
| The CPU and monotonic clocks | They go on from the image's, as after a suspend. The guard answers. |
| The wall clock | It is the host's. An image from its future is refused. |
| `getrusage`, `times`, `sysinfo`, its CPU, its limits; a sleep until a set time; [a folder's entries](bugs/1263-a-restore-reorders-a-folder.md) | The instance is ended, and replays from step 0 as an open one. |
| `rdtsc` | It faults, so the group replays. [Our handler comes before the model's](bugs/1265-a-handler-takes-the-counters-trap.md). |
| A file of the host's that it has looked at before | Likewise, unless that has the same mode, time and checksum here. Nothing under `/proc` or `/sys` counts as the same. |
| Its pid, user, host name, inodes and umask | They are the first one's. |
| `cpuid` | The image has a digest of its answers at the instance's birth, without the core's number. Where that differs it faults too, and a CPU that cannot trap it refuses the image. |
| The addresses of new mappings | The same: all above 4 TiB is kept full, so the kernel's random base does not matter. From 2 MiB, kernels and file systems align a mapping as they like. So such a one ends the instance, unless it is anonymous and the kernel's release is the same. |

| Option | Verdict |
| --- | --- |
| A time namespace | It has no CPU clocks, and needs a user namespace. |
| Wrap libc's clock functions in the runner | Quick, but libc's own calls pass by, so the guard would need the same logic. |
| Audit every instance that has read a clock | 18 of 80 public FMUs read one as they start, and would lose their recovery. |
| **More filter lines, for restored runners only** | An undisturbed runner pays nothing. A restored one pays a call of the guard for each reading, and none of those 80 reads a clock while it steps. |

Fixed addresses first came from `personality`. Docker refuses that, and it still let the stack's limit move every mapping. The price of the present way is that a host with `ulimit -v` has no runners.

A scout of a restored runner still reads the host's clocks. That can cost its loop the scouts, but no row.

## An image's inputs

An image is signed for its run, group and step. That does not show that it came of *this log's* inputs, as when brokers are restored from a backup and a run's id is used again.

| Option | Verdict |
| --- | --- |
| The master hashes each row, additively | A second gathering of every group's inputs, on the brokers' hot path. |
| The master reads the log at each restore | As dear for it as the replay that the image is to spare. |
| **The worker keeps a running CRC-32** | A CRC does not depend on block sizes either. The master has checked each block's digest already, so it can believe a working copy's sum once that step is saved. |

The master logs the newest such sums after the rows, once a group has taken an image. A new copy gets one, restores no later image, and compares as it passes that step, which is before any new row.

## No copy begins at step 0

| Copy | How |
| --- | --- |
| Rebuilt, or a standby | Its runner loads no model: the files are laid out, and the image follows. A large group is still initialised if its host says that its state at step 0 spares more fetching than that takes. |
| A move | The same. After a move from an image has been lost, the next replays. |
| A second copy | It has a *line* of images of its own, taken a tenth as often, since no saving waits for it. |

The two computations must share no ancestor, or a number that one instance drew by chance would pass for the model's. So a line ends when its copy stands in for the first, or differs.
The line's number is saved with the places, and a copy that has changed its role stores no image until it has saved new rows. The simulator checks each fetch for a shared ancestor.

A second copy with images now starts early on a model with `seats`, while half of those stay free. It gives them up once anyone waits, or three quarters are taken.
It does not under `host_seats`, since brokers cannot see who waits for those.

## Deltas

The 50 MB model changes 8 words a step. Every chunk and every page had changed between two images, so each went whole, in 20 s.

| Option | Verdict |
| --- | --- |
| Changed pages | All 12,800 change within seconds. |
| zstd with the old image as its dictionary | Not tried. It would pass over 50 MB for each link of a restore. |
| XOR in numpy | Built first. Importing it in a host agent starts a thread for each core, and the variable that stops that would reach the models. |
| **XOR in 45 lines of C, with the matching of pages in Python** | 16,000 changed words take 115 kB, 19 ms to make and 8 ms to apply. |
| Each delta against the base | It grows to 7 MB, and 3 s of the link's share, by step 150,000. |
| **A chain, with a new base after 64 links** | The base goes up beside the deltas, under the name of a link, so the newest image never ages by 20 s. |

**A wrong guess:** that deltas would do. The pause was still 13.0 s, at step 55,000 on busy cores. Writing an image took 165 ms, and so at 2% of the time there was one in 8 s.
Most of that was page faults for reading 16 MiB at a time. In pieces of 64 KiB it takes 50 ms.

An image can still be 20 s old while the first base goes up, and a model that changes over a quarter of its bytes between two images still goes whole.

## An open model's restore

Saving waits for the audit either way. The restore was slower than a replay as its audit began only after the restored copy's first new row: at 4.4 s, where a standby's replay begins at 1.2 s.

| Option | Verdict |
| --- | --- |
| Never restore without a second copy that is level | Simplest, but the audit then no longer serves as the second computation. |
| A standby from step 0, recast as the audit at the death | Built. The replay often won, so that nothing was restored; and the restored copy came so late that the audit waited a second for it. |
| **Start a second copy with the restored one** | It becomes the audit by the way that there was already. With no seats for both, the group just replays. |

A loop still waits up to a second longer than by replay, once, as the audit keeps that far behind to count as the second computation.

## Measured

By `python -m bench images`, on three cores of a machine whose load average was 60 to 200. Every saved row was checked. The earlier figures are [the runner's](runner.md#measured), on five cores.

| Seconds until it saves again | Before | Now | Aim |
| --- | --- | --- | --- |
| `late` | 5.5 | 5.3, 5.9 | 7 |
| `large`, with the vault on S3 behind the link | 26.7 | 7.6, 8.3, 6.8 | 10 |
| `crowd`: 301 units die, and none begins at step 0 | 8.0, beside 103 | **7.0, 7.5** | 7 |
| `open`, against `--replay` | 11.3 against 6.7 | **8.6, 8.8, 8.2** against 8.2, 8.5, 7.5 | the same |

The crowd is bound by CPU: about 36 ms for each unit, of which the driver takes 15, the runner 11 and the agent 9. A bare restore alone takes 8 ms, some of it for a first runner that is thrown away.
With the death at step 15,000 or 25,000 it took 5.8 and 6.7 s. A host's many starts now count towards a standby, which begins 2.8 s sooner; that was not timed by itself.

A bare restore now has no first runner, lays its files out once, and shares its checksums of libc. With those, on four cores, the crowd took 5.5 and 4.4 s. They were not timed one by one.

The open model took 8.0 and 7.8 s at steps 77,222 and 71,032, against 7.3 and 7.6 s by replay at 71,350 and 71,065. In the simulator, its audit also loses a round trip when it gets its new turn.
Only the first option above makes a restore never the slower. It was left, as it costs a further replay.

Two traps in measuring: a folder as the vault is behind no link, and a host that joins early is given a move, which hides the recovery.

## An open model's restore, again

Traces showed that the fleet's gap was mostly noise: the step of the death varies by 10,000, which is 0.8 s of replay. The benchmark now prints it. Five turns of a run of 100,000 steps, with no loop:

| | Saving again, s | Less 76.5 µs for each step | Finished, s |
| --- | --- | --- | --- |
| Restored | 8.0, 7.5, 7.9, 7.2, 7.3 | 2.39, 1.88, 1.72, 1.76, 1.64 | 9.9 to 10.7 |
| Replayed | 7.6, 7.8, 7.4, 7.3, 7.4 | 1.87, 1.74, 1.80, 1.68, 1.84 | 17.4 to 17.9 |

A loop did lose, whenever the replay was level by the death: the restored copy took one step, and the audit had to wait a second to repeat it.
Now a restored copy in a loop leaves that step to a replay which is within a second of it, and a second copy that is about to audit no longer keeps 64 steps behind. On the fake clock, in seconds:

| What is lost | By replay | Before | Always leave the step | **Only to a near replay** |
| --- | --- | --- | --- | --- |
| A host, with a short replay | 4.4 | 5.6 | 4.4 | 4.4 |
| A host, with a long one | 7.6 | 7.6 to 7.8 | 7.8 to 8.2 | 7.6 to 7.8 |
| A worker, with a short one | 2.8 to 3.0 | 3.0 to 3.4 | 3.2 | 3.0 to 3.4 |

Leaving the step gained nothing while the second copy still kept behind. What is left is the audit's new turn, a tick, and the half second between two saves.

**A wrong guess:** that the old test timed this. Its fake worker went twice as fast once it had been sent a second block, which favoured whichever side had.
