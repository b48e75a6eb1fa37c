# 883: In a runner, a file's inode follows its name

**How it showed.** A model replaced its file by `rename`, and read it again whenever `st_ino` changed. In a runner that never changes, so it kept its first value. Both computations would agree. Found by a tester (a model) of runners.

**Cause.** The number was a hash of the name, so that hosts and scouts agreed on it.

**Fix.** The guard numbers a runner's files as they are first asked about, and gives no number twice. An image holds that table, and a scout gets it in one call as it is forked.
The guard also lists folders itself, as the kernel's entries have the true numbers. A model that makes a file with no name (`O_TMPFILE`) is open.

**Not taken.** Calling a model open once it could tell: stdio asks `fstat` of every file, so that would be any model that replaces one. A number in an extended attribute: not every file system has those.

**Tests.** Under `tests/fmi/runner`, by this bug's number, and the one after it.
