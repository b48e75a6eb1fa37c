# 1261: A runner is told that it may write the host's folders (fixed)

**How it showed.** `access(path, W_OK)` said yes in a runner, and no in a confined instance, whose mounts are read-only. A model that acted on the answer after its probe gave other rows than 0.5.0. Found by a tester (a model) of runners.

**Fix.** That question about a file of the host's makes a model open, as the write itself would.

**Test.** Under `tests/fmi/runner`, by this bug's number.
