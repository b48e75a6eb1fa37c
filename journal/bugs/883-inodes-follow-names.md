# 883: In a runner, a file's inode follows its name

**How it showed.** A model replaced its file by `rename`, and read it again whenever `st_ino` changed. In a runner that never changes, so it kept its first value. Both computations would agree. Found by a tester (a model) of runners.

**Open.** The number is a hash of the name, so that hosts and scouts agree on it. True numbers differ between hosts. Numbering files in the order of their making would do, with that table in the guard, in images and in a scout's view.

**Test.** Under `tests/fmi/runner`, by this bug's number.
