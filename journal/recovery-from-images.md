# Recovery from images

[The runner](runner.md) made images exact, and let a run save on from one with no audit. This page is about keeping that safe, and making it quick.

## What a restored instance can learn

An image holds the process, but not its host. Bug 884 was a clock that went back. We went through the guard's allow-list for all else that a model can read.

| It reads | After a restore |
| --- | --- |
| The CPU and monotonic clocks | They go on from the image's, as after a suspend. The guard answers. |
| The wall clock | It is the host's. An image from its future is refused. |
| `getrusage`, `times`, `sysinfo`, its CPU, its limits; a sleep until a set time | The instance is ended, and replays from step 0 as an open one. |
| `rdtsc` | It faults, so the group replays. |
| A file of the host's that it has looked at before | Likewise, unless that has the same mode, time and checksum here. Nothing under `/proc` or `/sys` counts as the same. |
| Its pid, user, host name, inodes and umask | They are the first one's. |
| `cpuid` | **Not covered** beyond the instruction sets. Only some CPUs can trap it. |
| The addresses of new mappings | The same, **unless** a container refuses fixed addresses. |

| Option | Verdict |
| --- | --- |
| A time namespace | It has no CPU clocks, and needs a user namespace. |
| Wrap libc's clock functions in the runner | Quick, but libc's own calls pass by, so the guard would need the same logic. |
| Audit every instance that has read a clock | 18 of 80 public FMUs read one as they start, and would lose their recovery. |
| **More filter lines, for restored runners only** | An undisturbed runner pays nothing. A restored one pays a call of the guard for each reading, and none of those 80 reads a clock while it steps. |

A scout of a restored runner still reads the host's clocks. That can cost its loop the scouts, but no row.

## An image's inputs

An image is signed for its run, group and step. That does not show that it came of *this log's* inputs, as when brokers are restored from a backup and a run's id is used again.

| Option | Verdict |
| --- | --- |
| The master hashes each row, additively | A second gathering of every group's inputs, on the brokers' hot path. |
| The master reads the log at each restore | As dear for it as the replay that the image is to spare. |
| **The worker keeps a running CRC-32** | A CRC does not depend on block sizes either. The master has checked each block's digest already, so it can believe a working copy's sum once that step is saved. |

The master logs the newest such sums after the rows, once a group has taken an image. A new copy gets one, restores no later image, and compares as it passes that step, which is before any new row.
