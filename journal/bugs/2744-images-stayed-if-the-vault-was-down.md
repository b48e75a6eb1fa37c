# 2744: Images stayed if the vault was down at their deletion (fixed)

**Found by** a tester of the fixes of 1890 and 2682.

**How it showed.** The owner set `images = false`, or a run was cancelled, while the vault failed. The images were still there when it was back.

**Cause.** Every deletion of snapshots was tried once, and the note of them was dropped at once.

**Fix.** Whatever asks for it, a deletion is owed until the vault has done it. It is tried every 5 s, and kept in `data/deletions` over a restart. Keeping the deposit instead would have missed the deletions of running copies.

**Cost.** One more small file. A late deletion may take newer snapshots of a group that runs on, which costs a longer replay at worst. An empty mount point reports no failure, so what lies in a vault that is not mounted is still left to the sweep for orphans.

**Test.** `test_images_false_deletes_those_of_a_paused_run`, with a vault that fails until after a further restart.
