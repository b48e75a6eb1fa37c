# 960. A library that was closed or deleted at once was not judged (fixed)

**How it showed.** A model opened a library of the host's that has a weak `getpagesize`, called it, and closed it within the step. The run finished with the stand-in's 0 in place of 6, on a fleet too.
So did `convoy reference` if the library was a temporary copy that was deleted once loaded, or a `memfd`. Found by a tester (a model) of [bug 487's fix](487-weak-stand-ins.md). With the closed library, 0.5.0 gave 0 too.

**Cause.** Libraries were found in the process's mappings after a block, and read by their paths.

**Fix.** The loader's hook judges each new library from its memory, before its constructors run: `libc_names_judge`. One without start-up code is judged when it is closed, or when the model's call returns.
The code is the same in a worker, a runner, a probe and `convoy reference`. It also judges what a model writes into its own folder and then loads.

**Found on the way.** A weak *standard* function, such as `strnlen`, gave way to libc's only in the model's own libraries. Now it does in the host's too.

**Limit.** What `dlmopen` loads has a libc of its own. Nothing there is rebound or judged, so it does what it does in any other program.

**Test.** `tests/fmi/sandbox/test_libc_names.py`, from `test_a_host_also_judges_its_own_libraries_that_the_probe_opens` on.
