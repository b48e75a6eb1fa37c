# 2541: a pure image loses `MAP_LOCKED`, and wrong rows are saved

Found by a tester (a model) of the fix of [2400](2400-a-pure-image-lost-kernel-state.md), on a fleet. It breaks G3, G4 and G23a. The model is contrived.

**How it showed.** A pure model maps a page with `MAP_LOCKED`, so its `madvise(MADV_DONTNEED)` at step 45,000 fails and leaves the page alone. After a pause and a resume, that call empties the page.
15,001 wrong rows were saved and served, and the run then failed. With no pause it finishes.

**Cause.** `mmap` counts as silent with any flags outside `_MAPPING_KINDS`. An image holds only a mapping's protection and file.

**Fix.** The flags that leave a runner pure are listed, as the calls are. Images of models that use others are audited.

**Test.** `test_a_pure_image_gives_the_rows_of_its_original`.
