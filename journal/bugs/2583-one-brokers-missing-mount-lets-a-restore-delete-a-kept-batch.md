# 2583: One broker's missing mount lets a restore delete a kept batch

Found by a tester of the operator's tools. broker-1 alone lacked the archives' mount. A batch was kept, and then the whole site was restored in place from an earlier backup.
The brokers passed for the archives' owners, and the backup's retention deleted the batch.

**Cause.** Marks were written by the least-named broker that had an archive in its file, whether or not it reached one. So no mark recorded the `keep`.

**Fix.** Each beat says how badly its broker reaches the archives: how many did not answer, how many showed no mark, as under an empty mount point, and whether it failed to write one in the last 20 s.
`Ownership.ablest` gives those that are best off, and the first of them keeps the marks. We count archives instead of choosing a keeper for each, as brokers may mount one under different paths.

**Cost.** One number in a beat. Handing over takes about half a second, or 5 s if the mount hangs, and a `keep` is not marked until then. If no broker reaches all archives, only the keeper's get marks.

**Test.** `tests/broker/archive/test_unable_brokers.py`, with a mount that is missing, hangs, is empty or is read-only.
