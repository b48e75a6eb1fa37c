# Large blocks are mappings, and no table can fill

## The problem

A unit's [own heap](own-memory.md) gave NULL where glibc's would not (bug [5100](bugs/5100-large-blocks-used-up-the-heap.md)), and copied a growing block in every step ([5105](bugs/5105-a-growing-block-was-copied-each-step.md)).
Its stack's guard was thin ([5101](bugs/5101-a-deep-frame-reached-a-neighbour.md)). The rule is now that a unit's memory behaves as in a process of its own.

## The heap

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Search a size's whole list | It mends the one case. The table could still fill, and a growing block would still be copied. |
| One huge segment for each unit | Neighbours would always merge, and scouts could rewind. But it needs a reserve that `ulimit -v` forbids, and two growing blocks still copy each other. |
| Hand large blocks to glibc | Their addresses would depend on the neighbours, and in a runner they [must not](addresses.md). |
| **A mapping for each block from 32 MiB** | Taken. That is the largest size that glibc ever keeps in its heap. |

glibc begins to map at 128 KiB, and raises that as blocks are freed. We do not follow it there, as a scout that rewinds cannot map, and scratch blocks of a few MiB are common.

In a runner, a mapping takes the highest gap in its unit's area, and what is unmapped is reserved again. A block cannot grow in place there, so one that moves gets a quarter more.
That also bounds the copies of smaller blocks: one that grows from 1 to 100 MiB moves under 25 times.

The seeded trace of `tests/fmi/runner/test_own_memory.py`, with a million calls and blocks of up to 1 GiB, on shared cores. No call failed. CPU time includes building the model.

| Seed | Heap | Peak mapped | Peak resident | CPU |
| --- | --- | --- | --- | --- |
| 0 | Ours | 2,102 MiB | 115 MiB | 3.6 s |
| 0 | glibc's | 2,088 MiB | 134 MiB | 5.4 s |
| 1 | Ours | 2,125 MiB | 132 MiB | 4.3 s |
| 1 | glibc's | 2,049 MiB | 125 MiB | 3.6 s |

The trace touches only the ends of its blocks, so needless copies would show as resident pages.

## The stack

No reserve stops every frame, as an array's length can be any number. 16 GiB holds as many doubles as an `int` can count, and leaves room for thousands of units.
Only stacks moved within a runner, and by whole multiples of that. Libraries and small blocks keep the addresses of 0.7.0, so rows that follow those do too.

## Every fixed table in the C code

| Table | When it is full |
| --- | --- |
| Heaps' segments, and socket addresses | Both now grow. |
| Plots: 256, with 8 GiB of later segments each; 4,096 stacks | The kernel chooses the address. No call fails. |
| A scout's mappings, dirty pages, logs, files and descriptors | The scout ends, or does not start. The real unit is not affected. |
| Pins, outputs and echoes of a scout's probe | Guesses are worse. |
| A unit's warning texts in a block | Further texts are dropped. Each warned step is still counted. |
| A mailbox's blocks | The block takes the ordinary path. |
| Cells of a row, history, the solver's states, rounds of an event | These are limits and not tables. The run is refused or fails, and the limit is named. |
