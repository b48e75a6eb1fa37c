# 5101: A deep stack frame wrote into another unit's heap

**Who found it.** A tester of the suppliers' side.

**How it showed.** A model had an array of 80 MB on its stack, and used the first 8 kB. A sound unit beside it then gave 1000 for 20, in both copies. In 0.6.0 the first model crashed.

**Cause.** Outside a runner, a unit's stack had a guard of 1 MiB, and the next unit's memory lay below that. In a runner it was 1 GiB.

**Fix.** Nothing lies within 16 GiB below a stack, so the model crashes, as it would in a process of its own. Under `ulimit -v`, where a reserve would count, stacks lie that far apart in addresses that the kernel does not use.

**Cost.** Addresses only. In a runner, the upper bits of a stack's address have changed. A frame of over 16 GiB can still cross the reserve.

No larger reserve ends that: a thousand units with 128 GiB each would take all of a process's addresses. `test_nor_within_that_of_a_frame_of_a_terabyte` is expected to fail.

**Test.** `test_nothing_lies_within_a_frames_reach_below_a_stack` and `test_nor_in_a_runner`.
