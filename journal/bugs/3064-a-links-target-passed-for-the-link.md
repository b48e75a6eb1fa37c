# 3064: A link's target passed for the link (fixed)

**How it showed.** A model logged through a listed link in `/tmp`. Its owner listed the target instead, and the run failed where it should have stalled. It was never released. Found by a tester of the fixes of 2800 to 2810.

**Cause.** The target covered the link, but the rebuilt instance had its own `/tmp`, without it.

**Fix.** Only the link, or a folder that holds it, covers a link. Its target must be covered as well. Not following links at all would have let that folder pass for a target outside it.

**Cost.** Listing the target instead stalls a run even if its model never used the link.

**Test.** `test_a_target_does_not_cover_a_link_that_is_out_of_sight`.
