# 5911: A look for a free port failed the run (fixed)

Found by a tester of the fixes of 4025, 661, 5059 and 5332. The first of those brought it, and no release had it.

**How it showed.** With `network = "own"`, a model found a free port by a refused `connect`, and listened there for its helper. Each run failed for an unlisted server.

**Cause.** Only an answered call of the model's marked an address as its own.

**Fix.** Its own `bind` is noted too. And before a run fails, the kernel's tables are read for what its programs serve.

**Left.** A program's server that the model only ever called in vain, and that has ended within that step. One `forward` entry has programs watched.

**Test.** `test_a_server_of_its_own_may_be_called_and_awaited`.
