# 3572: A deletion removed a version whose file was late

**Who found it.** A tester (a model), on a real fleet, in 3 of 3 tries.

**How it showed.** After a restore, a fuller version of a batch was being copied into the archive. Its index was whole, and its rows half there. Deleting another run, or an expiry of rows, removed that version's files, so a finished run stayed `cancelled`.

**Cause.** Retrieval ignored the incomplete version, and tidying took its files for leftovers.

**Fix and cost.** The second fix of bug 3423 covers it. The tester's script passes with that, for a deletion and for an expiry.

**Test.** `test_a_version_whose_rows_are_half_copied_is_spared`.
