# 1931: A model that reads an unset variable sees its neighbour's, and the reference does not notice

**How it shows.** A contained model adds an unset variable on its stack to its output, only after the probe's steps. Another unit of its group leaves 7.5 there, and a third, of another supplier, leaves zeros.
The run finishes with 7.5 added. `convoy reference` adds 0 in both its computations, and accepts that. Release 0.5.0 also gives two results. Found by a tester (a model) of the fix of [1644](1644-addresses-repeat-in-runners.md).

**Cause.** A group's units share a stack. In the plain loop all units do, and in the reference's second computation each is alone. Neither has the group's leftovers.

**Fixed in part.** Each unit now steps in its own 64 KiB of the stack. The tester tried eight pairs of models in both orders, with scouts, and without them through two kills. What a step leaves on the stack no longer gave other rows than an accepted reference.
The parts took up to 1 MiB from a late unit, so that one which needs 7.3 MiB crashed. A runner's stack is now that much larger.

**Open.** The run finishes, and the reference accepts other rows, if the model reads:

- a block of the heap that a neighbour has freed;
- during initialisation, what a neighbour's instantiation left on the stack.

Each took a third unit that wipes the same place in the plain loop. Where the neighbour came just before the model there, the reference named it, in eight tries of eight.
By the code, though not tried, the parts also overlap for a neighbour that uses over 64 KiB, and in a group of over 16 units. A reference that computed whole groups again would see all of these.

**Tests.** `test_no_accepted_reference_differs_by_what_a_neighbour_left`, two cases of which are expected to fail, and `test_a_groups_sixteenth_unit_has_a_whole_stack`.
