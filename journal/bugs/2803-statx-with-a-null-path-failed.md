# 2803: `statx` with a NULL path failed in runners (fixed)

**How it showed.** A contained model asked so for an open file's size, got `EFAULT`, and finished with a wrong row. Found by a tester of the fixes of 2141, 2452 to 2456 and 2640. It was never released.

**Cause.** The fix of [2640](2640-statx-failed-in-runners.md) refused every NULL path. Since Linux 6.11, `AT_EMPTY_PATH` allows one.

**Fix.** With that flag, NULL is the empty path, on any kernel. It costs nothing.

**Not changed.** A runner's answer has only the facts of `fstatat`, as its mask says. A model whose output is that mask, or a file's time of birth, depends on its host's file system in any case.

**Test.** `test_statx_needs_no_path_for_an_open_file`.

**Before the fix,** the test was seen to fail: it got `EFAULT`.
