# 5222: A replaced build runs with no note if its hosts are silent at submission

**Found** by a tester of scenarios and results.

**How it showed.** A job copied a new FMU, and submitted while the supplier's link was down for 3 s. The run had the old build's rows, and no note.

**Cause.** A broker asks the hosts to look at their folders, and after 2 s takes silence for "current" (4044).

**Fix.** The job lists the models whose hosts did not answer. Its master asks again before it leads the run, and saves a new job with the outcome. Only a silence of 30 s, from a supplier that is connected, leaves a note of its own.

A note on any silence would appear on sound runs whenever a host is busy. A longer wait would hold up submissions.

**Cost.** One more question and one more record for each such run.

**Tests.** `tests/broker/submit/test_current_builds.py`, by this number.
