# 960. A library that is closed or deleted at once is not judged (open)

**How it shows.** A model opens a library of the host's that has a weak `getpagesize`, calls it, and closes it within the step. The run finishes with the stand-in's 0 in place of 6, on a fleet too.
So does `convoy reference` if the library is a temporary copy that is deleted once loaded, or a `memfd`. Found by a tester (a model) of [bug 487's fix](487-weak-stand-ins.md). With the closed library, 0.5.0 gave 0 too.

**Cause.** Libraries are found in the process's mappings after a block, and read by their paths.

**Left to try.** Judging in the loader's hook, which sees each library as it comes.

**Test.** `test_nor_in_one_that_is_closed_within_the_step` in `tests/fmi/sandbox/test_libc_names.py` is expected to fail.
