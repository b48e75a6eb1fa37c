# 4520: An archive lacked the inputs of a coupled run's failing step

**How it showed.** `convoy host replay` of a failed coupled run gave 40 steps from the log, and 39 once the batch was archived. So the supplier never saw the failure.

**Cause.** A step that fails has no row. Its banded inputs are only in the last span's record, and an archive kept no span.

**Fix.** A coupled run that has failed is archived with that one record, beside its initial values. So it expires with the rows, and `recover` brings it back.
Cutting it down to its last row would save at most a span's bytes for each failed run, and need a second format.

**Test.** `test_a_host_gets_the_banded_inputs_of_the_step_that_failed`, from a log, an archive and a recovered cluster.
