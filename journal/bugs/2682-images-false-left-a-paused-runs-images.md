# 2682: `images = false` left a paused run's images (fixed)

**Found by** a review of the fix of 2455.

**How it showed.** The images of a paused run stayed in the vault after its model's owner had set `images = false`.

**Cause.** The agent went through its running copies, and a paused run has none.

**Fix.** It also goes through [what its earlier copies have stored](1890-a-cancel-without-hosts-leaves-snapshots.md), at each change of policy and at its start.

**Cost.** Such a run replays from step 0 when it is resumed. Images from before the upgrade are in no such list, and go when their run ends, or as orphans.

**Test.** `test_images_false_deletes_those_of_a_paused_run`, on a fleet, with the edit made while the host is down.
