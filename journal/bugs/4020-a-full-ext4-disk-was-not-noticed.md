# 4020: A full ext4 disk was not noticed (fixed)

**How it showed.** With an agent that ran as root, a model's program wrote nothing to a full shared disk, and the run finished with zeros.

**Cause.** The look took `f_bfree` for root. On ext4 that includes blocks which the file system keeps for itself.

**Fix.** It takes `f_bavail` for everybody.

**Test.** `test_the_blocks_that_ext4_keeps_back_are_no_room`.
