# 3383: A replay without the run's inputs called the model sound

**Who found it.** A tester (a model) of the fixes to readers and to `host replay`.

**How it showed.** A start failed on a wired input. Its replay warned that it had no inputs, but then said that no model failed and no row differed, and exited with 0.

**Cause.** A run that never began saves no inputs, and the verdict ignored that.

**Fix.** The replay says that the inputs may be the cause, and exits with 1.

**Cost.** None.

**Test.** `test_one_that_its_inputs_caused_is_not_called_absent`.
