# 2842: a clone with the machines' memory passes for the archive's owner

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Open.** What is left of 2622.

**How it shows.** Snapshots of running machines are resumed on the side, and need no override. They can delete from the archive until the real cluster next marks it.

**Why there is no fix.** They have the same disks, processes and boot ids, so they see what the real machines see after a pause. Only a claim after every pause, however short, would stop them, and a snapshot that is resumed with its clock shows no pause at all.

**Test.** `test_a_clone_that_needs_no_override_deletes_nothing_while_the_real_brokers_are_down` is expected to fail with the same boot id.
