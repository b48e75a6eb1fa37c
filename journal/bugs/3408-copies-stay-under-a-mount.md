# 3408: Copies of deleted batches stay under a mount

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Narrowed.**

**Who found it.** A review (by a model) of the fixes of bugs 3400 and 3401. A test on the fake clock confirmed it.

**How it shows.** One of two archives is an empty folder on all brokers, as its mount is missing. It is marked, and filled from the other. The mount then hides those copies, and no deletion reaches them.

**What holds.** The real archive catches up once it is back: it gets the new batches and figures, and loses what was deleted. After a restore from a stale second archive, its newer batches and deletions are taken in. See `test_a_mount_that_was_empty_beside_another_archive_catches_up_and_undoes_nothing`, and the next.

**Cause.** Nothing tells such a folder from an archive that was just added, or given a new disk.

**Fix, for brokers on several machines.** Each machine has its own empty mount point, and the fix of bug 3501 marks no place that most machines do not share. See `test_nothing_is_copied_to_mount_points_that_are_empty_on_every_machine`.

**What remains.** Brokers that are all on one machine share its mount point, which then looks just like a new disk. And `claim-archive` marks whatever its broker sees. A record of the places that have had a mark would cover the first, but an archive that has lost all its files would then stay unfilled until an operator acts, which `lose_files` in `sim.archive` forbids. That was not tried in code.

**Test.** `test_a_deleted_batch_is_not_left_under_a_mount`, expected to fail.
