# 2820: A group that had become open blamed its old image (fixed)

**How it showed.** A model was restored from an image, and later wrote to `/tmp`. Its run finished with the right rows, but said that "a snapshot proved unfaithful", and took no more. Found by a tester of recovery.

**Cause.** The group starts again as an open one. Its new copy fetched the newest snapshot, which was still an image, and refused it. The master counts a refused file against the snapshots.

**Fix.** An open group passes over an image, and replays from step 0, as it did anyway. That costs nothing.
The stepper decides it. In `Group.restore`, it would have left one unit of a split group at step 0 while the others went on.

**Not covered.** By the code, a group whose units have a process each keeps their images inside one saved state, which is still refused and blamed. That was not tried.

**Test.** `test_a_model_that_reaches_outside_after_a_restore_has_no_snapshot_blamed`. A first version without the host's death passed without the fix.
