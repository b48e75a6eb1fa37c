# 2981: A large scratch block made a sound model hang

The mechanism below is gone: [each unit has its own stack and heap](../own-memory.md).

**Who found it.** A tester (a model) of the fixes to native code. It was in no release.

**How it showed.** A model took a block of 16 MB many times a step, and used one word. Ten steps took 1 s in 7361b0ec, and the first had not ended after 241 s.

**Cause.** As for bug 2980, each block was read whole.

**Fix.** Only a block's first 4 KiB are blanked. Giving the other pages back to the kernel would cost a system call for each block, which scouts would have to undo.

**Cost.** As for bug 2980.

**Test.** `test_a_block_costs_no_page_that_its_model_leaves_alone`.
