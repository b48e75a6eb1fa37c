# 2366: trying the upgrade on a backup deleted the real cluster's batches

**Fixed.** Found by a tester of the archive.

**How it showed.** As [2003](2003-a-trial-restore-deleted-batches.md), with the real cluster still on 7361b0ec.

**Cause.** An archive with no mark was taken by whoever came first, and 7361b0ec leaves none.

**Fix.** An archive that has batches and no mark is only read until `convoy broker claim-archive`. A new one gets its mark before any batch. Nothing that 7361b0ec stored tells a copy from the original, so only an operator can.
Suspending just the retention would leave a trial's own deletions. Forbidding just removals would let a trial write indexes and batches, which the real cluster would then take in.

The earlier first mark uncovered a race in an existing test. If a mount went between a look and a mark's renewal, the empty folder got the mark, and then batches. A renewed mark that finds itself alone is now removed again.

**Cost.** One command after the upgrade. Until then, new batches stay on the brokers, no archived file is removed, the retention waits, and `convoy broker list` says why.

**Tests.** `test_an_archive_that_has_batches_and_no_mark_is_only_read_until_it_is_claimed` in `tests/broker/archive/test_restored_brokers.py`, and the act `upgrade` of `sim.histories`.
