# 299: A deleted run stayed in the dashboard's counts

**How it showed.** A run that was cancelled and at once deleted still counted. A run without checks shows no parameters
beside one with checks. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The page compared only the number of ended runs. And it asks for brief verdicts, for which a broker skips a
run without checks.

**Fix.** The page also asks again while its verdicts are of another number of runs than its list.

**Open.** The parameters of a run without checks. No fix has been tried: they come with a full judgement, which the
dashboard avoids for such runs.

**Test.** In `tests/web/test_batch_table.py`, by this bug's number.
