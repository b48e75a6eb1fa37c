# 5282: A trial on the usual vault deleted the real runs' snapshots

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** The real run then replayed from step 0.

**Cause.** A series was named by run and group, which a recovered cluster shares.

**Fix.** Its name includes the cluster's id. One with the older name is still read, and is deleted only by the cluster that signed it.

**Cost.** One more listing for each group that is forgotten, or that has no snapshot when one is sought.

**Test.** `tests/vault/test_two_clusters.py`.
