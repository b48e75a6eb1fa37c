# 5283: A customer's own models did not follow `join --move`

**Who found it.** A tester (a model) of the clients. It was in no release.

**How it showed.** After a recovery, a run with the engineer's own FMU stalled, and `rerun` found no copy.

**Cause.** The copies' folder is named by the cluster's id.

**Fix.** `join --move` copies them to the new cluster's folder.

**Cost.** None.

**Test.** `tests/client/link/test_own_models_move.py`.
