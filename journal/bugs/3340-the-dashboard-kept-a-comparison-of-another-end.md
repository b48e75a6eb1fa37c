# 3340: The dashboard kept a comparison after a run had got another end

**How it showed.** A lead from a tester of the answers: a passing `incomplete` may be cached as final. The way through a brief outage closed with 3163. The test below confirmed another: after a restore, an archive may show that a cancelled run had finished.

**Cause.** The cache went by the two ids alone.

**Fix.** It also goes by each run's state and last served step.

**Cost.** None.

**Test.** `test_runs_are_compared_again_once_an_archive_has_given_one_another_end` in `tests/web/test_verdicts.py`.
