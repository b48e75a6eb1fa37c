# 2300: a test accepted a loss before the host's terms were saved

**Fixed, in the test.** `test_the_runs_of_a_model_that_is_not_reopened_yet_wait_and_do_not_fail` failed once. Only the host's log was kept: a hold, one reopening, and nothing more.

**Cause.** A host is ready before the directory has saved its first statement. If the brokers are killed in between, the loss finds no such supplier, so nothing is held, and the run that should wait finishes.
It did not recur in 30 runs on three cores. Brokers that were patched to save statements late fail the test with a like log.

**Fix.** The test waits until the host has seen its terms saved. It then passes with those brokers too. That costs nothing.

**A wrong guess** was that the waiting run's status flickers. In 12 runs of about 1,100 readings each, it never changed.
