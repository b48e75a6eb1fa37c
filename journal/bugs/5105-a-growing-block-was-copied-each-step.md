# 5105: A growing block was copied in every step

**Who found it.** A reader of the code, and then a tester of the limits.

**How it showed.** A model appended 1,000 bytes a step with `realloc`. 60,000 steps cost 1.1 s of CPU, and 90,000 cost 30 s.

**Cause.** Past 64 MiB a block filled its segment, so each 64 KiB more meant a new segment and a copy.

**Fix.** A large block moves by `mremap`, with no copy. Any block of 256 KiB or more that has to move gets a quarter more room. See [the design](../large-blocks.md).

**Cost.** Up to a quarter more addresses for such a block, and no more pages.

**Test.** `test_a_growing_history_seldom_moves`.
