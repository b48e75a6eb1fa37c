# 3040: Two short closings counted as one

A lead of a tester of the fix of [2340](2340-a-short-closing-fails-waiting-runs.md). On the fake clock, a model was closed for 280 s, opened, and soon closed for 40 s. The second closing failed a run.

**Cause.** Only a minute without refusals ended the count.

**Fix.** It also ends when a host accepts a run that was refused. Accepting just any run must not end it: if a host refuses only some of a sweep's values, each queueful of those would wait five minutes of its own.

**Cost.** None known.

**Test.** `test_a_second_closing_is_counted_afresh` in `tests/master/test_refused_runs.py`.
