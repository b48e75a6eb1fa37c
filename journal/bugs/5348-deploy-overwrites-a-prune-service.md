# 5348: `deploy` overwrote an edited prune service

**Found** by a tester of the operator's tools.

**How it showed.** An operator gave the service a bucket's keys. The next `convoy deploy` exited with 0, and the edit was gone.

**Cause.** The timer, its service and its profile were not among the files that are checked for edits (2281).

**Fix.** They are now. And keys need no edit since [5351](5351-the-prune-timer-has-the-brokers-key.md).

**Test.** `test_writing_again_loses_no_edit_of_it`.
