# 299: A deleted run stayed in the dashboard's counts

**How it showed.** A run that was cancelled and at once deleted still counted. A run without checks shows no parameters
beside one with checks. Found by a tester (a model) of the readers, `compare` and the dashboard.

**Cause.** The page compared only the number of ended runs. And it asks for brief verdicts, for which a broker skips a
run without checks.

**Fix.** The page also asks again while its verdicts are of another number of runs than its list.

It asks for full judgements, and only once for a run without checks, whose settings never change.

**Cost.** A judge reads the plan of each such run once, as it does for `convoy report`.

**Test.** In `tests/web/test_batch_table.py` and `tests/web/test_verdicts.py`, by this bug's number.
