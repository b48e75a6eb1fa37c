# 5345: A model that imports numpy lost its scouts

**Found** by a tester of suppliers' hosts.

**How it showed.** `convoy models` promised scouts, and a run had none, as the model "uses threads". A fleet hid it.

**Cause.** Probes, the reference and fleets set `OPENBLAS_NUM_THREADS=1`, and a supplier's own host did not.

**Fix.** It is a default of `environment.for_models`, which starts every process that runs a model. If the host's owner sets another number, the probe now gets that too.

**Cost.** A model that gained from threads of OpenBLAS needs the variable set. Its large sums may round otherwise than before, and now as they do in the reference.

**Test.** `test_a_model_like_numpy_has_the_scouts_that_its_probe_promised`.
