# 560. A run that an override had lost passed for one that waits for its brokers

**How it showed.** After three of five brokers were written off, `compare`, `rerun` and `results` of a batch with a lost run waited 20 s. They then said that it waited for nobody, or for brokers that were up.
Found by a tester (a model) of the operator's tools.

**Cause.** A lost run has no `saved_step`, and most of the client took that alone for a missing majority.

**Fix.** `RunStatus.is_out_of_reach` tells the two apart, for every caller. Whatever needs a lost run's job or rows gives its error at once.

**Cost.** None. `compare` and `rerun` of such a batch are refused as a whole, as leaving out runs could pass a night. Its other runs can be named.

**Test.** `tests/client/api/test_lost_runs.py`.
