# 2980: Heap that a model never touched went into its images

The mechanism below is gone: [each unit has its own stack and heap](../own-memory.md).

**Who found it.** A tester (a model) of the fixes to native code. It was in no release.

**How it showed.** A model reserved 60 blocks of 16 MB, and used a byte of each. Its image had 960 MiB, and so had its process after a restore.

**Cause.** The fix of bug 1931 read each new block to see whether it was blank. That maps the zero page, which an image takes for the model's own.

**Fix.** Only a block's first 4 KiB are blanked.

**Cost.** Bug 1931 is open again for the rest of a larger block.

**Test.** `test_a_block_costs_no_page_that_its_model_leaves_alone`.
