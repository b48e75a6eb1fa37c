# 5345: A model that imports numpy loses its scouts (open)

**Found** by a tester of suppliers' hosts.

**How it shows.** `convoy models` promises scouts, and a run has none, as the model "uses threads". A fleet hides it.

**Cause.** Probes and fleets set `OPENBLAS_NUM_THREADS=1`, and a supplier's own host does not.

**Fix.** None yet. Probes and workers should have one environment.

**Test.** `test_a_model_like_numpy_has_the_scouts_that_its_probe_promised`, which is expected to fail.
