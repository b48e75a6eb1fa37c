# 1931: A model that reads an unset variable sees its neighbour's, and the reference does not notice

Fixed since: [each unit has its own stack and heap](../own-memory.md). The stack's parts and the blanking below are gone.

**How it shows.** A contained model adds an unset variable on its stack to its output, only after the probe's steps. Another unit of its group leaves 7.5 there, and a third, of another supplier, leaves zeros.
The run finishes with 7.5 added. `convoy reference` adds 0 in both its computations, and accepts that. Release 0.5.0 also gives two results. Found by a tester (a model) of the fix of [1644](1644-addresses-repeat-in-runners.md).

**Cause.** A group's units share a stack. In the plain loop all units do, and in the reference's second computation each is alone. Neither has the group's leftovers.

**Fixed in part.** Each unit now steps in its own 64 KiB of the stack. The tester tried eight pairs of models in both orders, with scouts, and without them through two kills. What a step leaves on the stack no longer gave other rows than an accepted reference.
The parts took up to 1 MiB from a late unit, so that one which needs 7.3 MiB crashed. A runner's stack is now that much larger.

**Left open at first.** The run finished, and the reference accepted other rows, if the model read:

- a block of the heap that a neighbour has freed;
- during initialisation, what a neighbour's instantiation left on the stack.

Each took a third unit that wipes the same place in the plain loop. Where the neighbour came just before the model there, the reference named it, in eight tries of eight.
By the code, though not tried, the parts also overlap for a neighbour that uses over 64 KiB, and in a group of over 16 units. A reference that computed whole groups again would see all of these.

**The second fix** takes both away.

- `malloc`, `realloc` and the aligned allocators give a model zeros, in runners, open workers and the reference alike.
- A unit is also loaded, instantiated, given its parameters and restored in its own part of the stack.

| Option for the heap | Verdict |
| --- | --- |
| Wipe blocks as they are freed | A model that reads a block just after freeing it works everywhere today, and would silently get other rows. |
| glibc's `M_PERTURB` | It also fills freed blocks, and its thread cache passes it by. |
| A reference that computes whole groups | It would only tell, and only those who hold all the FMUs. |
| Zeros, by editing libc's symbol table | The first version. The edited pages went into every image, which broke a test's limit on its size. |
| **Zeros, by rebinding each library as it starts** | The rows no longer depend on the grouping. It misses a library that is bound lazily, or that Python had loaded, and libc's own allocations. |

**Cost.** Each allocation reads its block once, and writes the parts that are not blank. Blocks that come straight from the kernel are skipped. It was not timed.
A model that reads an unset block may get other rows than before, and one that was refused for that may now be offered.

**Still open.** The stack's parts overlap for a neighbour that uses over 64 KiB, and in a group of over 16 units. Each copy now [shifts](1644-addresses-repeat-in-runners.md) the parts against each other,
which fails the run unless the neighbour left the same value all over. Whole stacks would mend it, but were not tried: runtimes check their stack against the thread's bounds, and images hold one stack.

**Tests.** `test_no_accepted_reference_differs_by_what_a_neighbour_left`, `test_a_new_block_holds_nothing_that_a_neighbour_has_freed` and `test_a_groups_sixteenth_unit_has_a_whole_stack`.
`test_a_neighbour_with_a_deep_stack_changes_no_row` is expected to fail.

**Since then.** Blanking whole blocks made sound models hang or fill their images (bugs 2980 and 2981), so only a block's first 4 KiB are blanked. Larger ones are a further case that is expected to fail.
