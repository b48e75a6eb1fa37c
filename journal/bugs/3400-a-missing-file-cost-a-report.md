# 3400: A file that was missing for a moment cost a run its report

**Who found it.** A tester (a model) of the archive, by reading. A test on the fake clock confirmed it. The fix of bug 2065 caused it, and it was in no release.

**How it showed.** A file of rows was absent just as its batch's rows expired. The run got an error in place of its figures, and the rows were deleted once they were back.

**Cause.** `Missing` stood both for other bytes and for no file, which is also what an empty mount point or a stray 404 gives.

**Fix.** Figures are given up only if every archive has the file with other bytes (`Spoilt`).

**Cost.** A file that is gone for good keeps all its batch's rows until that run is deleted or the batch expires. `convoy broker list` names the run.

**Rejected.** Checking the archive's mark after the read misses a 404 and a mount that is back by then. Any waiting time can be outlasted.

**Left.** A file that somebody is copying into every archive at that very moment still looked spoilt (3407).

**Test.** `test_rows_that_are_missing_for_a_while_do_not_expire_without_their_figures`, and the next.
