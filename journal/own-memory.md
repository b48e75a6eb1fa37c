# Each unit has a stack and a heap of its own

## The problem

A model that reads memory before it sets it got what a neighbour had left, so its rows depended on the grouping (bug [1931](bugs/1931-units-share-a-stack.md)).
We had given each unit 64 KiB of one stack, and blanked new blocks. Both were patched twice: the parts took stack from late units (2221), and blanking filled images and made a model hang (2980, 2981).
They still missed deep stacks, groups of over 16 units, blocks of over 4 KiB, and C++'s `new` in the reference.

## The design

Only models that may share a process have neighbours, and `sandbox/sharing.py` already limits what those import. They have one thread, and never hand libc a block to free.
So their heap needs no lock, and libc needs no change: the model's library and libstdc++ are bound to `native/own_memory.c`, and `free` tells blocks apart by their addresses.
Each call of such a unit switches to a stack as large as the process's limit, with a reserve below it. [Large blocks](large-blocks.md) are mappings.

A model that needs a process to itself keeps that one's stack and heap, as its runtime may check their bounds or pass blocks to libc. The reference now runs it in a runner, as a host does.
Before its first calls the heap's gaps are used up, as before, and now the heap's top is given back too. So its first blocks are new pages, with no blanking.

| Option for the heap | Verdict |
| --- | --- |
| A runner for each unit | Simplest, but a step would be a round trip on a socket, and a scout is a copy of one process. |
| One of glibc's arenas for each unit | They are chosen by thread-local variables that glibc does not export. |
| A copy of libc for each, by `dlmopen` | A process has 16 namespaces. |
| dlmalloc's `mspace` | It would do, but is several thousand lines to carry in our tree. |
| Lists by size, with no merging | Shorter, but a model that grows a buffer step by step would never use freed room again. |
| **Our own, with merging: 200 lines** | Taken. |

None but the last was built. Its details come from earlier bugs, and from what glibc lets models get away with:

- Nothing is zeroed but for `calloc`, and then only what has been used before. No page is touched that the model did not ask for.
- A block's room is a multiple of 16 plus 8, as in glibc, so a model that writes one `double` too many survives where it did.
- A freed block of 256 KiB or more gives its pages back, so that no image holds a table that was only read at the start. The threshold then rises to that size, or a scratch block would cost a system call in each step.
- The lists' links are cleared as a block is handed out. They are addresses, which differ between copies.
- libstdc++ is bound after its constructors have run. Otherwise its pool for exceptions would lie in the first C++ unit's heap.
- The stack is wiped after the library is loaded, as the loader leaves other things there if a neighbour has loaded libstdc++ already.

## Cost

By `experiments/own_surroundings.py`, against 43f5ffa3, three times each in turn on four shared cores. Each figure is the best of seven.

| | Before | After |
| --- | --- | --- |
| A step of one unit | 0.261 to 0.267 µs | 0.256 to 0.260 µs |
| A step of each of 16 | 0.50 to 0.55 µs | 0.50 to 0.52 µs |
| A step that takes and frees ten blocks | 0.48 to 0.50 µs | 0.66 to 0.68 µs |
| Starting one unit | 2.5 to 3.6 ms | 2.8 to 3.3 ms |
| Starting 16 | 21.7 to 24.0 ms | 21.5 to 22.6 ms |
| An image of one | 364 KiB | 344 KiB |
| An image of 16 | 944 KiB, in 8.2 to 11.3 ms | 740 KiB, in 9.0 to 11.3 ms |

So a block costs 18 ns more than from glibc's thread cache. Images shrank, as these units no longer use up the gaps of libc's heap. A unit takes 25 MiB of addresses.

## What is left

- A model that reads what it has itself freed now finds that, as in any other tool, and no longer zeros. Its rows may differ from 0.6.0's.
- Addresses that it has left there differ between copies, which fails its run.
- `asprintf` gives a block of libc's heap, and a model that defines `malloc` has only its own stack.
- The switch of stacks for aarch64 has been neither assembled nor run.
