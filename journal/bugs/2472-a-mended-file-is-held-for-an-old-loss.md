# 2472: after `reopen --all`, a mended FMU was put on hold for the old loss (fixed)

**Found by** a tester of the fixes of 2224 and 2227.

**How it showed.** Two hosts shared a folder with a refused FMU. A loss was accepted, and one host reopened all. The file was mended later, and the other host prepared it first. The new build was then on hold.

**Cause.** A host's first build of a model that it came back with counted as older than the loss. A statement did not say whether a file was refused or was being prepared.

**Fix.** After a loss, a statement names the hashes of its refused files. Only that very build then counts as old, should it be prepared after all, as when a licence returns.
Ending the doubt for all hosts at a `reopen` would have opened a closed build that a spare was still preparing.

**Cost.** One field in the statement.

**Test.** `test_a_file_that_is_mended_after_the_reopening_is_not_held`. Its host now says that the file is refused, which the stand-in could not.
