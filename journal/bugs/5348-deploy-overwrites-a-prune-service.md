# 5348: `deploy` overwrites an edited prune service (open)

**Found** by a tester of the operator's tools.

**How it shows.** An operator gives the service a bucket's keys. The next `convoy deploy` exits with 0, and the edit is gone.

**Cause.** The timers' files are not among those that are checked for edits (2281).

**Fix.** None yet. They should be.

**Test.** `test_writing_again_loses_no_edit_of_it`, which is expected to fail.
