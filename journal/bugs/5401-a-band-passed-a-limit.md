# 5401: A band took an input past its limit (fixed)

**How it showed.** A command that rested on 0.9 was fed above its input's declared `max`. The model failed a run that finishes exactly. Found by a tester of the core, before any release had it.

**Cause.** Only zero was a barrier, and a failure on any input within its band ended the run.

**Fix.** No input passes its declared `min` or `max` unless its signal does. A failed step is taken again on its exact inputs, and only that failure counts.

**Cost.** A model that fails past a limit which it does not declare is slow while its signal rests there. See [the options](../narrower-bands.md).

**Test.** `test_no_input_passes_a_declared_limit_that_its_signal_rests_on` and `test_a_limit_that_only_the_model_knows_fails_no_run`.
