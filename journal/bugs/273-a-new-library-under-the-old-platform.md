# 273: runs used a new library under the old platform

**How it showed.** Found by a tester (a model) of the hosts. A library was replaced three times under a batch of 80 runs: 11 finished with the other library's values, and 4 failed as not repeating themselves.

**Cause.** Only the agent looked at the libraries, every 2 s. A worker never checked what it had loaded.

**Fix.** A worker gets the stamps of its models' libraries. It checks them before loading, and again whenever the loader's count of loaded libraries has
moved or a model has failed, before any row or failure leaves it (`footing.Watch`). If one has changed it ends as if killed, which counts against no model.
A file that was written again with the same content has not changed. It costs a `stat` call for each watched path at such moments, and one call of
`dl_iterate_phdr` for each block of steps, only for models that use a library of the host.

**What failed.** The first fix checked only around instantiation, so a library that a model opened in a step went unseen for up to 2 s.

**Test.** `tests/host/models/test_platform_changes_fleet.py`.
