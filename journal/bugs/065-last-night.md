# "Last night" was not the run that `compare` takes

**How it showed.** After a one-run trial between two nights, a changed run was `identical`. With two runs of one name,
the second showed a change that never was.
Found by the directed tests of 0.4.0.

**Cause.** The dashboard looked for the batch before the one run and not before its batch, and then took the first run
of that name.

**Fix.** `Client.run_before` takes the batch and the pairs that `compare` does. The batch before must also be the same
company's, which matters to an operator.

**Cost.** A run that the night before lacks has no baseline, even if an older batch has it.

**Test.** `test_last_night_is_the_run_that_compare_takes` in `tests/web/test_answers.py`, in a browser.
