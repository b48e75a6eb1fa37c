# 30: `report --checks` judged by the submitted limit table

**How it showed.** A file with a stricter curve passed a run that it failed when it was submitted.
Found by the directed tests of 0.4.0.

**Cause.** Only the file's rules were sent, and they read the run's tables by name.

**Fix.** The client compares each column and constant that the rules read with the run's (`scenario/rule_tables.py`). A run that differs is `not judged`, and if all do, the file is refused.

**Cost.** Such a report fetches each run's job. A changed curve needs a new submission.

**Test.** `tests/scenario/read/test_rule_tables.py`, and `tests/cli/customer/test_meaning.py` on a fleet.

**Set aside.** Sending the file's tables. A table may also be the run's input, or be chosen by its sweep, and then the file's copy would be as wrong as the run's is now.
