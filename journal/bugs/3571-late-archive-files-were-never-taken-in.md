# 3571: Late archive files were never taken in

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Who found it.** A tester (a model), on a real fleet, in 2 of 2 tries.

**How it showed.** After a restore, a batch was cancelled and sealed again while its earlier files were still being copied back. A run that had finished stayed `cancelled`, with no trouble shown, until the brokers restarted.

**Cause.** Once a sealed batch had been tended, nothing listed its folder again.

**Fix.** Part of a fuller version keeps its batch due, and is named as its trouble, even if nothing is to be deleted. The check that reads a random batch's file every 10 s also lists that batch's folder, and has it tended again if there are other files.

**Cost.** One more listing of each archive every 10 s. A fuller version that never becomes whole is reported, and read again every 5 s or so, until the operator removes it.

**What remains.** If nothing showed a fuller version when the batch was last tended, it is found only when its folder is drawn: after 10 s for each archived batch, on average. Restarting the brokers in turn finds it too. Listing all folders often was not tried, as its cost grows with the archive.

**Tests.** `test_files_that_arrive_after_a_batch_was_sealed_again_are_taken_in` fails without the fix. `test_a_whole_folder_that_arrives_late_is_soon_found_among_many` is expected to fail.
