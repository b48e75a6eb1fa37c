# 3408: Copies of deleted batches stay under a mount

**Open.**

**Who found it.** A review (by a model) of the fixes of bugs 3400 and 3401. A test on the fake clock confirmed it.

**How it shows.** One of two archives is an empty folder on all brokers, as its mount is missing. It is marked, and filled from the other. The mount then hides those copies, and no deletion reaches them.

**What holds.** The real archive catches up once it is back: it gets the new batches and figures, and loses what was deleted. After a restore from a stale second archive, its newer batches and deletions are taken in. See `test_a_mount_that_was_empty_beside_another_archive_catches_up_and_undoes_nothing`, and the next.

**Cause.** Nothing tells such a folder from an archive that was just added, or given a new disk.

**Why it is open.** No fix was tried in code. Asking for a claim would leave every added or replaced archive unfilled until an operator acts. The directory could record which places have had a mark, so that only those need one, but that is a new stored entry.

**Test.** `test_a_deleted_batch_is_not_left_under_a_mount`, expected to fail.
