# A batch's export stopped at the first run whose brokers were out

**How it showed.** With three of six brokers dead, 152 of 160 runs could be read. `results` wrote 90, and named none of
the others.
Found by the directed tests of 0.4.0.

**Cause.** Only `Refused` was kept as one run's error. `Unavailable`, or a file that could not be written, ended the
export.

**Fix.** Every error is its run's alone. Runs without a majority are waited for once, together. If the whole cluster
stops answering, the remaining runs are named at once.

**Cost.** A run that is known to have ended, but whose replicas are all out, still takes the client's timeout. 32 wait
side by side.

**Test.** `test_a_batch_is_exported_past_the_runs_whose_brokers_are_out` in `tests/client/api/test_commands_on_nights.py`.

**Tried.** Going by the runs' statuses was not enough: a broker remembers that a run has finished, and says so while its
rows are out of reach.
