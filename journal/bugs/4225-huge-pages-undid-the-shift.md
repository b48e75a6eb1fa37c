# 4225: Huge pages undid a copy's shift

Contained units have no shifts any more, but [fixed addresses](../addresses.md).

**How it showed.** A model whose rows followed `(address >> 12) % 1021` of its heap finished ten runs with three different results: two shifted copies agreed, and outvoted the first.
Found by a tester (a model). It brought back part of [1644](1644-addresses-repeat-in-runners.md).

**Cause.** The kernel aligned each 16 MiB segment of a unit's own heap to 2 MiB, and a shift of at most 4 MiB left it in one of three places. What was mapped next followed the segment.
A runner's own stack and libc's heap moved by at most 16 and 64 KiB. Outside runners, a unit's heap had the same page within its huge page in every worker.

**Fix.** A copy's memory lies 1 to 509 pages below the edge of a huge page, by its shift. `map_shifted` picks that start itself, for every segment and stack, whatever the kernel aligns.
A runner's stack and libc's heap move by as many pages, and its mappings also by 1 to 61 times 4 MiB.

| Option | Verdict |
| --- | --- |
| No shift, so that all copies are equal | Such a run would finish with other rows than the reference. |
| Skip pages inside each segment | Its room would depend on the shift, and later units' libraries would still follow an aligned address. |
| Segments whose size is no multiple of 2 MiB | It relies on which mappings a kernel chooses to align. |
| A huge page for each of the 1,021 shifts | An image reads the map of all pages, used or not: up to 4 MB more each time, against 0.5 MB. |

**Cost,** by count and not timed: under 2 MiB of unused addresses for each segment and stack, and up to 32 touched pages of libc's heap in a shifted runner.

**What remains.** Two copies can agree by chance if rows follow only a few bits of an address, or only bits above the 28th. One pair of shifts in 509 shares its page.
The kernel may still align a library of over 2 MiB, or a model's own large `mmap`; those move by huge pages only.
