# 5100: Two large work arrays used up a unit's heap

**Who found it.** A tester of the limits.

**How it showed.** A model took and freed 77 MB and 70 MB in each step. From step 32,767 on `malloc` gave NULL, the model fell back on a cruder method, and the run finished with 36,383 for 40,000.

**Cause.** The heap looked only at the newest free block of a size, so it mapped a new segment in each step. None was ever unmapped, and their table had 32,768 entries.

**Fix.** A block of 32 MiB or more is a mapping, which `free` unmaps. Empty segments are unmapped too, but for one. The table grows, and its entries are used again. See [the design](../large-blocks.md).

**Cost.** A model that takes such a block in a step gets forked scouts, as one with glibc's heap does, where it could have rewinding ones. Images of 0.7.0 are passed over, as after any change to the runner.

**Test.** `test_two_large_work_arrays_never_use_up_the_heap` and `test_a_trace_of_calls_costs_at_most_twice_what_it_does_with_glibc`.
